# Ordinary headers were not understood

- **Found by** a tester (model).
- **Showed as** "the header has no column" for a header cell with a line break, and as ignored `MAILADD1` columns.
- **Cause.** The header was searched line by line, and `ADD1` was no known spelling.
- **Fix.** A line with an open quote is joined with the following ones, unless the cell would enclose rows. After a prefix such as `Mail`, `Add 1` to `Add 9` are address lines.
- **Cost.** Letters now go to the `MAILADD` address.
- **Tests.** `RowStructureTest.acceptsEveryRowOfAnOrdinaryList` and `EnvelopeTest.printsTheAddress`.
