# A second restore deleted the first one's files

**Found by** a tester (model), by reading.

**Cause.** `restore` took any staging directory for the remains of a killed restore, and deleted it. Both then wrote to the same one.

**Fix.** A restore holds a file lock, as a backup does, and checks for an empty directory under it. The second one exits 1 and changes nothing.

**Tests.** `DataDirectoryTest.concurrentRestoreIsRefusedAndLeavesTheFirstIntact` and `restoreReplacesWhatAKilledRestoreLeft`.
