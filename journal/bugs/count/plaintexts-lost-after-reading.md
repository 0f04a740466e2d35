# Plaintexts that were lost after the mixers had read them stopped the count

**Found by** a tester (model). Between the proof of the plaintexts and the result, all seven replicas lost their blobs, received shares included, and restarted.
No result came in 300 s, until the mixers restarted.

**Cause.** A trustee sent its shares again only if it [could not read](late-blob-loss.md) the plaintexts, but it reads them once and caches the finding.

**Fix.** Before it decides that a shard is not needed, it also asks the replicas whether they store its plaintexts. Only the denial of 2f + 1 counts.

**Failed attempt.** Probing only after the read passed the test, but gave no result in 300 s on real processes: for a trustee without a cached finding,
each read of a lost blob blocked all resends for 30 s.

**Cost.** One small request a minute to each replica for each shard whose upload has failed or whose combination timeout has passed, until the result.

**Test.** `BlobRecoveryDutyTest#mixersResendTheirSharesOfPlaintextsThatAreLostAfterBeingRead`.
