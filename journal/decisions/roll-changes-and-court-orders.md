# Roll changes in bulk, and court orders

**Problem.** A lost letter took 7 commands and 3 rounds of files, a removal had to pose as a reissue, and no order of a court could be obeyed.

## Roll changes

| Question | Options | Choice |
| --- | --- | --- |
| What do registrars sign? | A proposal file that one of them derives from the spreadsheet; or each derives the changes from its own copy | Its own copy. A proposal has only roll indexes, so a signer would need the spreadsheet anyway. It saves a round, and a disagreement costs one row, not the batch |
| Where does the current key come from? | 20,000 lookups at three replicas; or the roll and the registrar's record of its letters | The record, which needs no board. A registrar that has skipped a letter gets `not_signed_by_all` for that voter |
| A list that is sent again with more rows | Reissue every row again; or skip voters with a replacement letter | Skip. Otherwise the second list disables the letters that the first one has just mailed |
| Order in the log | One entry at a time; concurrent single requests; or runs | Runs of at most 64 KB, the proxy's limit, sent to the leader. A follower's forwarded entries are verified in two concurrent batches and can overtake each other |
| Resuming | A journal of the submitter; or idempotence | Signatures are deterministic, and a logged entry gets its receipt again. No journal |
| The registrar's record | One durable file for each voter, as for single reissues; or one for each batch | One for each batch: 20,000 files are 40,000 fsyncs |

The order is exact while one honest leader takes a whole run. If the leader changes or is unreachable, entries can swap within one run of about 170.
That reveals nothing, because no replica ever sees the spreadsheet's order.

All times are from 2 shared vCPUs, one run each, with 10,000 reissues and 10,000 revocations.

| Case | `submit` |
| --- | --- |
| One replica, 400,000 or 4,000,000 voters | 19 s |
| Four replicas on the same two cores | 68 s, logged in roll-index order |
| One replica, ten times as many changes | 139 s; `sign` takes 25–28 s, `letters` 37 s, and the outcomes file 265 MB |
| One replica, a mixer and a client that casts 2,500 ballots a second, on the same two cores | 35 s |

In the last case, the median cast rose from 25 to 42–44 ms, and the p99 from 46 to 124–175 ms. Of the revocations, 3,908 lost to a ballot and 2,388 refused a later one;
no voter had both. A batch of 8,000 on four replicas was complete and in order after a SIGKILL of `submit` and, in its second run, of the leader.
Seven replicas on their own machines have not been measured.

A replica spends 0.96 ms on verifying a reissue, 0.21 ms on decoding it, and 0.18 ms on verifying a revocation, on one thread. So the limit for this batch is about 15 s,
which the single replica nearly reaches. The two Schnorr proofs are 0.8 ms of it, and batching them as for ballots is the next step.

## Court orders

- **A delay cannot shorten the polling period.** Otherwise 5 operators could cut it to a minute and still get a certified result.
- **A delay that waits out an outage must precede the first tick.** That tick would open the polls and void the order, so the rule for due postponements covers the opening too.
- **A cancellation freezes the cascade instead of deleting it,** so that the audit still checks every logged proof. Its lease then looks live, so the runner stops the duties.
  An undecided shuffle may have an input that does not decode, and is judged like a voided one.
- **No order lifts an embargo.** An early end would be safe for the shares, but an older signed lifting could be replayed against a later order without a sequence number. Operators extend in steps.
