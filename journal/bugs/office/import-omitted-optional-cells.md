# Rows that omit an empty optional last cell were rejected

- **Found by** a tester (model), with `election check-voters`.
- **Showed as** a rejection of every voter without a language, country or mailing address, in an export that omits the empty cells at the end.
- **Cause.** A row needed a cell for every used column.
- **Failed fix.** It needs only the cells in which every voter has a value. Where most rows keep their empty cells, the old rule stays, because a short row is a sign of damage there.
- **Not chosen.** Reading an omitted `--where` cell as empty would exclude a voter whose status cell was lost. It is optional only if the filter selects empty cells.
- **Cost.** A damaged row that this count used to catch now depends on the [check for shifted cells](import-row-structure.md).
- **Undone.** It accepted truncated rows, and made rejections [depend on the row order](import-row-order.md). Such rows are rejected again, with their cell count as the cause.
- **Test.** `RowStructureTest#rejectsRowsThatOmitAUsedLastColumn`.
