# `backup` needs a writable source

- **Found by** a tester (model): the backup of a stopped replica exited 1 on a read-only disk, and on one with 8 MiB free.
- **Cause.** The owner probe, the lock, the native library and the snapshot are written into the data directory.
- **Open.** No fix was tried, and it has no test.
