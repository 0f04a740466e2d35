# Two starts during write errors deleted an intact database

**Found by** a tester (model), who made `fdatasync` fail with `EIO` for two starts. The replica's height went from 38 to 0, although no stored byte was damaged.

**Cause.** Every "Input/output error" counted as damage, also that of a write. The first start set the intact database aside, and could not create the new one.
The second start took that stub for damaged, and put it in the place of the first.

**Fix.** RocksDB does not say reliably which operation failed, and a list of its messages for writes would be incomplete. So after a device error
during the start, the replica opens the database read-only. If every table and every synced write can be read, it exits as with a full disk, and keeps its
votes. No damaged database is deleted any more ([database-salvage.md](database-salvage.md)).

**Cost.** A permanent device error on a file that only a writer needs, such as `LOCK`, now fails every start with that file's name.

**Test.** `WriteAheadLogTest.writeErrorDuringTheStartLeavesTheDiskIntact`.
