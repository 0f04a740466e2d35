# The certificate's close was the end of a suspension

- **Found by:** a tester (model), as a lead; reproduced by exporting the archive of a cluster with two suspensions.
- **Symptom:** "Polls close" gave the end of the last suspension, although no ballot was accepted after the closing time.
- **Cause:** the certificate printed the time at which the board logged the close. An outage across the close delays that as well.
- **Fix:** it prints the closing time in force. A rehearsal's past closing time counts from the entry that set it.
- **Rejected:** the start of the suspension, which after an outage is the board's return; and changing `closed_time` in `result.json`,
  which would fail `audit --result` for earlier exports.
- **Cost:** a certificate exported again differs in this line from release 0.2.0's.
- **Test:** `CertifiedResultTest.statesTheClosingTimeInsteadOfTheEndOfASuspension` and `statesThePostponedClosingTimeAfterASuspension`.
