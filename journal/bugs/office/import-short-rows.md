# A list of fixed width accepted rows that lack a cell

- **Found by** a tester (model), after the [redesign](import-row-structure.md).
- **Showed as** 45 of 96 damaged rows accepted, 9 of them without a finding, and a letter to `3011 Be`. `c8ae316` rejected all 96.
- **Cause.** A list without an empty last cell counted as omitting empty cells, and one short row without mismatches cleared the others of its count.
- **Fix.** A row needs a cell for every used column again. `CellCountCheck` restores the rule of `c8ae316` where 90% of the rows have the header's count.
  Whether the list commonly omits or adds empty cells is judged from the irregular rows of the whole list, not from the first 1,000 rows.
- **Measured** on the lists of `GeneratedList`, seeds 2000 to 2599, with that share: of 2,630 damaged rows that `c8ae316` rejects, 2,627 are rejected and 3 get a warning.
  In each of the tester's seven layouts of fixed width, all 96 are rejected.
- **Cost.** A single row that omits an unused last cell can have the same text as one that lacks the cell before it. It is rejected, as by `c8ae316`,
  because that is visible and a wrong envelope is not. So is a single row whose extra separator fits either way. Together: 4 of 90,572 clean rows.
- **Tests.** `RowStructureTest#rejectsEveryShortRowOfAListWithoutEmptyCells` and `#acceptsRareShortRowsOfALongList`.
