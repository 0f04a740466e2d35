# Sorting the rows caused three faults

**Found by** a tester (model), with `election check-voters`, in the change that made rejections independent of the row order.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a header every 50 rows, US envelopes had the continental order | Equal rows sorted together, and filled the sample that gives the country | Rows that repeat an id come last. A list with more headers than voters still failed, so the sample leaves out malformed rows |
| `703097`, `703097.0` and `'703097` gave 294, 293 and 296 rejections | The hash of the raw cells selected other samples | The hash is that of the parsed id |
| SIGTERM left a file with whole rows, unused columns included | A run was unlinked only after it was written | It is unlinked first |

A later tester (model) found two gaps. Leading zeros still changed the hash, which is now that of the folded id. And the last voters could share their sample with
repeated headers alone, so they are now compared before the repeated rows.

**Cost.** None. The sort itself needs more heap: 128 MiB no longer suffice for 200,000 rows of 32 columns.

**Test.** `RowSorterTest` for the first two. The third has only the tester's script.
