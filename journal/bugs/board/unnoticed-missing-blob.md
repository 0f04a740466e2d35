# A running replica that lacked a logged blob was ready

**Found by** a developer (model), who saw "Ready: yes" while no replica had a logged commitment, and by a tester (model), who deleted a chunk:
`backup` then failed and advised waiting for `/readyz`, which already succeeded.

**Cause.** Readiness compared the blobs with the log only after a start, and only a download made a replica notice a lost file.

**Fix.** A replica is neither ready nor a spare while its latest attempt to copy some logged blob has failed. Counting every blob that is still being copied
was rejected, since two replicas normally lack the newest one. An idle replicator checks every 10 s that all files exist.

**Cost.** One `stat` for each chunk every 10 s. If all peers lack a blob, the first attempt takes about 30 s to fail.

**Test.** `BlobTransferTest#lostBlobIsReportedUntilItsAuthorUploadsItAgain`.
