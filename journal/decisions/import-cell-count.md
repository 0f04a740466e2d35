# A row needs the header's cell count

- **Problem.** Two statistical detectors decided whether a row with another cell count was shifted. After [three regressions](../bugs/office/import-row-structure.md) they still missed
  275 of 5,130 changed envelopes, and some texts are both a clean and a damaged list.
- **Chosen.** Every such row is rejected, and `--allow-short-rows` accepts exports that omit empty cells. Six classes with 836 lines are deleted; they are in `240f5e81`.
  On the generated lists that keep their empty cells, every damaged row is rejected at every share of damage.
- **Not chosen.** Accepting a separator after every row but the header: `2,Bob, Jr.,Way 2,` has that form. The message says to add one to the header.
- **Kept,** as a rule without statistics: the warning for an excluded row with the filter's value in a neighbouring cell. A spreadsheet pads a shifted row to the full count, so it applies by default too.
- **Cost.** With the option, a shifted envelope gets no warning any more, where the detectors found about 98% at 10% damage; and a list with two status columns gets a warning for many excluded rows.
- **Tests.** `RowStructureTest`, `ShiftedRowsTest`.
