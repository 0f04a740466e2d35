# A rebuilt directory sent a code to a former address

- **Found by** a tester (model), with `registrar import --roll-part` and `registrar letters`.
- **Showed as** a letter to the first of two addresses of one id, with exit status 0. And once a voter's status had changed, the rebuild failed with the original
  `--where`; without it, another voter's `Moved` row displaced her `Active` row.
- **Cause.** A rebuild took each voter's first row without comparing the others, and dropped excluded rows although the roll had their voters.
- **Fix.** An issued voter's excluded row is the last choice, with a warning. Rows of the same kind that disagree are all rejected, so the import fails and the report names them.
- **Failed.** A second tester (model) broke the first version twice. After a name change, the excluded row with the former name and address won; that is now a conflict.
  And excluded rows entered the sample that gives the address order.
- **Cost.** A list with such rows must be corrected before a rebuild.
- **Tests.** `RebuildTest`.
- **Failed again.** A third tester (model) excluded the renamed row too, and the former row won, with a warning. `selectRow` dropped such a row before its id was recorded. If all rows were excluded, the sample was empty.
  Now every unmatched row's id is recorded, a malformed row counts as possibly excluded, and an excluded row enters the sample if its voter has no other. No tester has tried this version.
- **Two more cases,** found by reading: the current row's id is unreadable, or that row is renamed or invalid and `--where` is omitted. Guessing where a shifted id went missed joined cells,
  so any unmatched row that is malformed or has no valid id now blocks every row that may be a former one. Every row may be one if a status column has no filter.
  Cost: such a line must be corrected or deleted before a rebuild that uses an excluded row.
