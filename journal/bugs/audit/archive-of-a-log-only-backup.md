# `archive` failed on a log-only backup that names a newer blob

**Found by** a tester (model), on real processes.

**Cause.** The largest checkpoint was used if its log was readable, although a log-only backup has no blobs by design.

**Fix.** Before it uses such a checkpoint, `archive` reads the blobs that it adds to the largest checkpoint of the other sources. If one is
unavailable, it takes the next checkpoint, and warns to keep the backup. No valid archive of the longer log can exist.

**Not chosen.** Writing the longer log without the blob: the checkpoint file marks an archive as complete. Falling back for every source:
a replica that lacks a blob for a moment would give a stale archive with exit status 0.

**Cost.** Those blobs are read twice. Without any source of blobs, `archive` still exits 1.

**Test.** `AuditorCommandsTest#logOnlyBackupIsArchivedOnlyIfAnotherSourceHasItsBlobs`.
