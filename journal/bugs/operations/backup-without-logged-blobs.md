# A full backup could lack logged blobs and exit 0

**Found by** a tester (model), by reading.

**Cause.** `backup` copied the blob files that it found, and never compared them with the log.

**Fix.** It reads the blob ids from the snapshot's log. If one is incomplete, it writes what there is, records the number in `backup.json` and exits 1.
Writing nothing was rejected: the replica may hold the last copy of other data. A running replica gets 60 s first, since it can lack the newest blob at each step of the count.

**Cost.** A full backup reads the log once more. Earlier releases do not read a backup with `missing_blob_count`.

**Test.** `DataDirectoryTest.backupThatLacksALoggedBlobFailsButRestores`.
