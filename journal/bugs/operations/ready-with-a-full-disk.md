# Mixers with full disks counted as ready

**Found by** a tester (model): `status --require-ready` exited 0 while no mixer had a free byte.

**Cause.** A trustee writes a record before it shuffles or decrypts, but readiness ignored the disk.

**Fix.** A node is not ready while its latest write of a record has failed. It writes its checkpoint every 5 s, so that is current. A threshold of free bytes was
rejected: it misses quotas, read-only mounts and device errors.

**Test.** `NodeHealthTest.mixerDoesNotCountWhileItCannotWriteToItsDisk`.
