# `restore` refused a backup that `backup` had accepted

**Found by** a tester (model), on real processes: with an editor's `pinned/node.json~`, `backup` exited 0 and `restore` exited 1
with "line 4 is not a hash and a distinct relative path".

**Cause.** The writer copied every file under its name, and the reader accepted only names of letters, digits, dots and dashes.
Nothing compared the two.

**Fix.** The reader accepts every path that stays inside the directory, so existing backups restore, also with a line break in a
name. The writer copies from `pinned/` only what `node.json` names, which also keeps out a key that an operator put there, and
elsewhere only names of the form that a node writes. It opens the finished backup with the reader before it reports success.

**The same kind.** A backup also succeeded with a damaged pinned roll, or a mixer's damaged manifest, and the restored node then
could not start; both are now checked. It omitted `postponements/`, whose content a replica had reported as stored.

**Rejected.** Only narrowing the writer leaves existing backups unusable.

**Cost.** A replica's backup reads the roll once more. A postponement that is logged during the copy fails that backup.

**Tests.** `DataDirectoryTest`: `foreignFileIsNotBackedUp`, `backupWithAForeignFileRestores`, `backupKeepsAPendingPostponement`
and `damagedPinnedFileIsNotBackedUp`.
