# A backup without a log succeeded

**Found by** a tester (model), who restored a replica while its `backup` waited for missing blobs. The backup exited 0 and was "Intact", but had no `board/`.

**Cause.** A regression from the check for logged blobs. The snapshot was listed after the wait, and the listing of a vanished directory is empty.

**Fix.** The snapshot is listed before the wait, so a later loss fails the copy. An empty listing fails too. There is no cost.

**Test.** `DataDirectoryTest#backupFailsIfTheDirectoryIsReplacedWhileItAwaitsBlobs`.
