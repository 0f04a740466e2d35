# An unreadable trustee record prevented every start

**Found by** a tester (model), who injected `EIO` into reads of `checkpoint` and `generations`. The node exited without naming a file.

**Cause.** `RecordFiles` treated a bad checksum as damage, but not a failed read.

**Fix.** A failed read counts as an absent record too, which the trustee derives from the board again. A file that cannot be opened still
fails the start, under its name: the cause is then a permission or a limit, and the record is intact.

**Cost.** After a transient read error, the trustee has lost its protection against a board that forked, as with an empty disk.

**Test.** `TrusteeDirectoryTest.unreadableRecordIsRebuilt`.
