# `replica recover` does not show that a disk is restored

- **Found by** a tester (model): a restored directory printed the same line as an intact one. `--adopt-copy` refuses it as a donor, but only after the runbook has removed the recipient's board directory.
- **Cause.** `DiskProgress` has no disk status.
- **Fix.** It has `intact`, and the command says that another disk cannot be the donor. `RecoverCommandTest#restoredDiskIsNotReportedLikeAnIntactOne` checks both outputs.
