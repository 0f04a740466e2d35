# The import dropped or misread voters without a finding

- **Found by** a tester (model), with `election check-voters`.
- **Showed as** 2 accepted and 1 excluded of 6 rows, when an excluded row had a stray quote; and as envelopes such as `Bo Sample / Jr.`,
  or an active voter counted as excluded, when a row had one separator too many or too few. Both exited 0.
- **Cause.** The check for enclosed rows ran after `--where`, and only warned. Cell counts ignored empty cells at the end and unused
  columns, so a shift into them passed. The same order hid a repeated header, and the search for the header skipped voters above it.
- **Fix.** `EnclosedRows` and `RowStructure` run before the filter. Enclosed lines are read one by one, so only those with the quotes are
  rejected. A row with an unusual cell count passes only if no shift fits the columns' values as well. A header in another order stops the import.
- **Not chosen.** Rejecting every unusual count refuses exports that omit empty cells at the end. Rejecting every cell with line breaks and
  separators refuses `12, rue Haute, Lyon`, so one such line inside an address cell stays a warning.
- **Failed.** The first comparison passed 9 of 150 damaged rows, whose missing cell was the last one with a value. A second tester then
  had clean lists rejected: known values misled in a list sorted by city, and a row's own last line was taken for another row. Lists that
  commonly omit or add empty cells are now compared by letters and digits only, and their full rows are checked for a split cell too.
- **Cost.** A lone short row whose cells would fit either way is now rejected. In a list that omits empty cells, a shift between columns
  of the same shape, such as two of words, is not detected.
- **Test.** `RowStructureTest`.

**Second regression.** A tester (model) found mass rejections in sorted lists with quoted names such as `"Lee, Ann"`, or a space before each city:
any separator followed by a space counted as a split. An empty cell, and a column that often has such a space, no longer do
(`acceptsASortedListWithSpacesAfterSeparators`). In lists that omit empty cells, a missing cell and some splits still pass without a finding.

**Open, found by a further tester (model).** That change counts the split rows themselves, so above 5% of the rows they disable their own check, and the list is
read as `194d8c7` read it: 150 active voters were excluded without a finding. Untried: count only rows with no value beyond the last used column. Clean
sorted lists are still rejected in part if few cities follow a space, if the spaces begin after the sample, or if a quoted cell has `, ` and the city.
