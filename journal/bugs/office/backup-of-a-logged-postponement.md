# A backup failed if a pending postponement was logged meanwhile

**Found by** a tester (model): `backup` exited 1 with "postponements/0: no such file or directory".

**Cause.** The file was listed before the wait for blobs and copied after it, and the replica deletes it once it is logged. The listing also followed
the snapshot, so by reading a postponement that was logged between the two was in neither.

**Fix.** The pending postponements are read into memory before the snapshot. A backup can therefore have one that its log has too.

**Test.** `DataDirectoryTest#backupKeepsAPostponementThatIsLoggedAfterItsSnapshot`.
