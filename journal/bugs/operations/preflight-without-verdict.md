# `preflight` printed no verdict on a full disk or with invalid files

**Found by** a tester (model): it exited 1 with one error line, without the table or a remedy.

**Cause.** It read the addresses and the certificate, and measured the disk, outside any check.

**Fix.** Each failure is a finding with a remedy. Without valid addresses and certificate files, the table ends there.

**Cost.** None. **Tests.** `PreflightCommandTest.reportsADiskThatCannotBeMeasured` and `reportsAnInvalidAddressesFile`.
