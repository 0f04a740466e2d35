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

**Third regression, found by a further tester (model).** That change counts the split rows themselves, so above 5% of the rows they disable their own check, and the list is
read as `194d8c7` read it: 150 active voters were excluded without a finding. Clean
sorted lists were still rejected in part if few cities follow a space, if the spaces begin after the sample, or if a quoted cell has `, ` and the city.

## The redesign

**Cause of all three regressions.** One statistic decided both whether to report a row and whether to reject it, so each threshold traded lost voters
against false rejections. It was learnt from the first 1,000 rows, damaged ones included, and ignored the best evidence: the filter's value in another cell.

| Rule | What it guarantees |
| --- | --- |
| `ExclusionCheck` searches an excluded row for a value that the filter selects, in another cell or joined to its neighbour | A finding at any share of damaged rows, unless that column holds such values too or the other rows contradict the shift |
| `ShiftDetector` scores each shift by how much more common the moved values and shapes are in their new columns. Alone, that gives a warning | A selected row is not rejected for its values if the list's usual row is short, or if it has the usual cell count |
| `ShiftedRows` rejects a cell count if the list is of fixed width and most rows with that count show three mismatches | A clean row is rejected only if it deviates from a fixed-width list and also looks shifted |
| Rows are compared within blocks of 1,000, and again without the suspects | A block is a sample of the whole list, and damaged rows do not confirm each other |

**Undecidable.** Each of these texts is both a clean and a damaged list, so no reader can report only the damaged one.

| Text | Clean reading | Damaged reading |
| --- | --- | --- |
| `Biel,Bienne` under `city,ward`, beside `Thun,Nord` and `Bern` | The ward Bienne | The unquoted city `Biel,Bienne` |
| `Way 2,Ost` under `street,city,ward` | The city Ost | The ward Ost, without the city |
| `Way 2, Rear,Bern` under `street,city,birthplace` | The city Rear, after a space | The unquoted street `Way 2, Rear` |
| Every row ends like `3000,Y,N,` under `city,zip,Status,before` | Odd cities and postal codes | Every row lacks a cell; only the headers' meaning could tell |

The second and third get a warning, unless 90% of the rows have the header's count and this one has not; two tests had demanded a rejection, which the clean reading forbids. The first has no evidence at all, and
`findsASplitCityInAListThatOmitsEmptyCells` stays an expected failure.

**Still missed, although a person could see some of it.** A shift that most rows share; a separator missing after the last printed cell (`Bernde`); and
a frequent fragment without a leading space that lands in an unused column.
A single voter is excluded without a finding if a cell is missing among columns with the same values, and empty cells are omitted (`findsAMissingCellAmongColumnsWithTheSameValues`).

**Failed on the way.** Removing suspects made a clean minority look unknown in the second pass, so after a known value only moves in used columns count.
Warning of every tie in a row of another count gave 3,156 warnings in 12,076 clean rows of mixed counts. Two mismatches rejected a row of a clean list of three.

**Measured** after the [fixes of the redesign's regressions](import-row-order.md), on seeds 1000 to 1299 of `GeneratedList`, which were not used for tuning, each clean and with four kinds of damage in 1% to 100% of its rows.

| Rows | `c8ae316` | Now |
| --- | --- | --- |
| Clean, rejected although `194d8c7` accepts or excludes them, of 90,572 | 31 | 4, all among those 31 |
| Clean, with a new warning | | 129 |
| Eligible with a shifted status, and without a finding, of 44,001 | 12,182 | 24, in one list whose every row is damaged, with three columns of 0 and 1 |
| A changed envelope without a finding, at 1% or 10% damage, of 5,130 | 1,123 | 275, of which `c8ae316` found 44 |
| Of these 5,130, rejected | 3,603 | 2,635 |

Each of the 4 is the only new rejection in its list, and its message names the line and the cause. The three that were read have another cell count than their neighbours, and fit
either way: `Suramos;Active` under `city;Status;postal vote`, where both last columns hold `Active`.

A row that omits an empty last cell of a used column is rejected, as in `194d8c7`. That stays: `1,Ann,Way 1` under `id,name,address,language` has the form of a row without
its name or address, and the message gives both cell counts.

At 70% and 100% damage, both miss a large part of the envelopes, and the redesign misses more of those with a missing cell or separator.

**Cost.** Many damaged rows that were rejected now get a warning, and the code is longer. A list that omits empty cells and has a previous status after
the status can get a warning for each excluded row.

**Tests.** `ShiftedRowsTest` on lists from `GeneratedList`; `RowStructureTest#findsEverySplitAddressHoweverFrequent` and `#findsAMissingCellInAListThatOmitsEmptyCells`.
