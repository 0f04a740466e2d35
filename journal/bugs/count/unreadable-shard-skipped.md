# A replica reported `shares_checked` after skipping an unreadable shard

**Found by** a tester (model), by reading. A false share could stay unnamed after one read error. The tally does not depend on it.

**Cause.** The store counts a file as missing after a failed read, until it is read intact. The accusations skipped such a shard as if it had never arrived,
and nothing read its chunks again.

**Fix.** After the outcome, the duty reads each omitted shard. If it is intact it is checked, and if it is unreadable the pass fails and is retried.

**Cost.** A permanently unreadable shard keeps the counter at 0 until an operator removes it.

**Limit.** A shard that is damaged or deleted is no evidence, and is still skipped.

**Tests.** `DecryptionDutyTest#falseShardNamesItsAuthorAfterAFailedRead` and `BlobStoreTest#verificationDistinguishesAnUnreadableFileFromAnAbsentOrDamagedOne`.
