# Blobs that were lost later needed a restart, and lost plaintexts never returned

**Found by** a tester (model), by reading. On real processes, every blob that all seven replicas held, but for the roll, was deleted after the result.
After 120 s none had returned, and `archive` and `audit` failed.

**Cause.** A trustee probed each of its blobs only until a quorum had confirmed it, and only while the log grew. Nobody probed plaintexts.

**Fix.** Each blob is probed again every minute, also after the log's end. Any replica that has a shard's shares combines its lost plaintexts again.
Until the result, trustees that cannot read a shard's plaintexts send their shares to further replicas, so the author is not needed.
In the same case, `archive`, `audit` and the second verifier then passed without a restart.

**Cost.** Up to five small requests a minute from each trustee to each replica, and one for each shard from each replica that has its shares.

**Limits.** A commitment, keep list or shuffle needs its author's key, and false plaintexts their author's cooperation. After the result, plaintexts need a replica that
still has their shares. An accusation's blob is the false share itself: the accuser stores it already, and once that copy is lost too, only the cheater can compute it.

**Tests.** `BlobRecoveryDutyTest#runningTrusteesRestoreEveryBlobThatIsLostAfterTheResult` and `#anotherReplicaRestoresLostPlaintextsWhoseAuthorCannot`.
