# False plaintexts just before the result named nobody

**Found by** a review (model), on constructed boards.

**Symptom.** A replica logged false plaintexts so late that no threshold of aggregate shares answered them. The tally was right,
and neither verifier named the replica.

**Cause.** An entry was judged only by its own aggregate shares, and none can be logged after the result.

**Fix.** A verified result has proven plaintexts for every shard, and a list of points has one encoding. Both verifiers report
any other blob id for that shard as `plaintexts.mismatch`. No log changes its validity.

**The same kind.** The state dropped the verdicts on a shuffle when it voided it, so false ones named nobody. It now keeps them,
and both verifiers judge them; an honest replica's verdict depends only on the shuffle and its own input. The report of an
unfinished election listed no misconduct, although cheaters may be why it is unfinished. It now lists every false entry so far.

**Cost.** The audit of an unfinished election also verifies its undecided proofs and its decryption.

**Failed attempt.** At first, a `result.json` that was exported earlier from such a board failed `audit --result`, as a tester (model)
found. A file without exactly the new kinds of finding now passes, and the check's detail says so (`PublishedResultTest`).

**Test.** The samples `plaintexts-without-aggregate-shares`, `verdicts-on-voided-steps` and `unfinished-with-…`, in `SampleArchivesTest` and `verifier-agreement.test.ts`.
