# `replica recover` does not show that a disk is restored

- **Found by** a tester (model): a restored directory printed the same line as an intact one. `--adopt-copy` refuses it as a donor, but only after the runbook has removed the recipient's board directory.
- **Cause.** `DiskProgress` has no disk status.
- **Open.** No fix was tried. `RecoverCommandTest#restoredDiskIsNotReportedLikeAnIntactOne` is expected to fail.
