# A second filter hid a voter's death

- **Found by** a tester (model). An id had an `Active` and a `Dead` row. With `--where Status=Active --where County=Kent` it got a credential and a warning.
- **Cause.** The filtered cells were joined to `Dead Kent`, and `dead` counts only as a whole value.
- **Fix.** Each cell is tested alone. It costs nothing.
- **Test.** `EligibilityTest#findsADeathAmongSeveralFilteredCells`.
