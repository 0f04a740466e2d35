# A data directory was unreadable with a `noexec` temporary directory

**Found by** a tester (model): `archive` exited 1 with "cannot load RocksDB".

**Cause.** A reader must not change the data directory, so it extracted the native library into the temporary directory only.

**Fix.** It tries the home and the working directory next. The file is deleted once it is loaded.

**Cost.** None.

**Test.** `AuditorCommandsTest#dataDirectoryIsReadWithoutAUsableTemporaryDirectory` uses a missing directory, since mounting takes root.
The case was rerun on a `noexec` mount.
