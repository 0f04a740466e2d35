# An HTML copy added its signatures to a receipt

- **Found by** a tester (model). `receipt check` refused a receipt that its HTML copy at a later checkpoint followed.
- **Cause.** A copy began at its first two lines, which `<br>` separates, so the second copy's signatures counted as the first's.
- **Fix.** A copy begins at its first line, as on the page. It costs nothing.
- **Test.** `ReceiptFileTest#restoresWhatMailAndEditorsChange`.
