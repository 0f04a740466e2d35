# The row order decided which rows were rejected

- **Found by** a tester (model), after the [redesign](import-row-structure.md).
- **Showed as** 0 rejections of 2,000 rows sorted by city, and 608 of the same rows sorted by name, so a second registrar missed the draft's `roll_size`.
- **Cause.** Rejections used majorities and profiles of 1,000 consecutive rows. `c8ae316` had the same kind of dependence on the first 1,000.
- **Fix.** `RowSorter` sorts the rows by a hash of their cells before any sample is taken, including that for the country.
  The [rule for omitted optional cells](import-omitted-optional-cells.md) is undone, so both orders give 608, as in `c8ae316`.
- **Not chosen.** Counting cells over the whole list leaves the profiles dependent on the order. Reading the file twice fails on a pipe.
- **Remaining.** With `--no-header`, the first row defines the columns. Which rows two stray quotes enclose also depends on the order.
- **Cost.** Temporary disk of about twice the file's size, plus 100 bytes for each row (computed from the encoding).
  400,000 rows took 64 s of CPU time, against 48 s in `c8ae316` (one run each, on 3 busy cores, with a heap of 256 MiB).
- **Test.** `RowStructureTest#acceptsTheSameRowsInEveryOrder`.
