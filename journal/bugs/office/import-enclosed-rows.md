# Stray quotes in an address absorbed rows with only a warning

- **Found by** a tester (model), with `election check-voters`.
- **Showed as** exit 0 and one warning, with the enclosed voters in no count.
- **Cause.** A line inside an address cell was rarely taken for a row, because `12, rue Haute, Lyon` looks like one. Nor was a line that omits empty cells.
- **Fix.** A line is a row if it has the required cells, an id of the same form, digits in the same cells as the enclosing row, and no space after its separators.
- **Cost.** An address line that meets all of these is split off, and its row is rejected. One line of three cells stays a warning, since `12,Rose Court,Leeds LS1` is as likely an address.
- **Test.** `RowStructureTest#readsARowThatStrayQuotesEncloseInAUsedCell`.
