# One read error deleted an intact blob file, and an unopenable one failed every start

**Found by** a review (model), and then reproduced by the tests below.

**Cause.** `BlobStore` marked a file as missing by deleting it, after any failed read or hash mismatch. A transient `EIO` thus
destroyed a replica's copy, which after the outcome can be the last. To spare files from a lack of descriptors, errors of `open`
were rethrown instead, and only one of the callers handled them: an unopenable file of the roll stopped the replica's start.

**Fix.** The store remembers in memory which files failed their latest read, and counts those as missing. It deletes nothing; a
peer's copy replaces the file by an atomic rename. All read errors can now be treated alike, in one place. The start's search for
incomplete files no longer examines every chunk, so one damaged inode cannot fail it.

**Rejected.** A second read before the deletion still loses the file to an error that lasts a second.

**Cost.** A damaged file stays on disk until a peer supplies it. Until then `backup` copies it, or fails if it is unreadable.

**Tests.** `BlobStoreTest.fileSurvivesATransientReadError` and `filesThatCannotBeOpenedAreRewritten`.
