# An adopted copy of the board was never synced

**Found by** a tester (model), who followed the runbook after three lost disks and then cut the adopter's power. It lost its whole log and its votes, and the board stalled again.

**Cause.** RocksDB syncs only what it writes. Nothing synced the table files that `cp -a` had left in the page cache. A directory moved with `rsync` has the same gap.

**Fix.** Every opening of the store first syncs the database and the directories above it. The steps for moving a node include `sync`, for its blobs and trustee records.
In the rerun the adopter returned without damage, and receipts resumed.

**Cost.** One fsync for each database file at a start.

**Test.** `CopiedStoreTest`.

The first version opened every entry, so an editor's unreadable file or link stopped the start, as a second tester (model) found. Those are now skipped.
The second version descended into `lost+found`, and not into a linked database, as a third tester (model) found. The sync now lists only the directory itself.
