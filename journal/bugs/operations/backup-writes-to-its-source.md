# `backup` needs a writable source

- **Found by** a tester (model): the backup of a stopped replica exited 1 on a read-only disk, and on one with 8 MiB free.
- **Cause.** The owner probe, the lock, the native library and the snapshot are written into the data directory.
- **Fix.** If the source is read-only or has under 1 GiB free, the database is copied into the output directory under a shared lock, and opened there (`DataDirectoryTest#readOnlySourceIsBackedUpWithoutAWrite`).
- **Wrong guess.** That `FileStore.isReadOnly` detects such a disk. It missed a read-only bind mount, which `Files.isWritable` detects.
- **Not for every source,** because that copies the log twice instead of linking its tables, and loads the native library from a backup medium, which may be `noexec`.
