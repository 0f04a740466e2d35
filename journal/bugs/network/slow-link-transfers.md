# No transfer completed on a slow link

**Found by** a tester (model), with `VOTER_COUNT=8000 testkit/run-slow-mixer link DIR`.

**How it showed.** On 400 kbit/s a chunk needs 11 s, but the mixer completed no download in its 17 minutes and was omitted.

**Cause.** Client and server gave each body a fixed 30 or 60 s. Hedged requests, read-ahead and the uploads to seven replicas divided the link
until none finished in that time, and each retry started again from the first byte. Auditors loaded 17 files at once, and the second verifier had a fixed 60 s.

**Fix.** `TransferDeadline` ends a transfer that stalls, and extends one that makes progress, on both sides. `ReadAhead` adapts its depth. `ServerPool`
aborts the outrun calls of a slow operation, and hedges later after f + 1 replicas were slow at once, since one of them is honest.

Longer transfers would have let a trickling source delay retries. So sources and uploads that failed are tried again while it trickles, the
checkpoint, which a reader awaits from every source, keeps its fixed timeout, and an upload's requests end 60 s after its result.

| Option | Result |
| --- | --- |
| Hedged requests and all uploads inside one window | Not built: a replica that stalls would hold the only slot |
| Progress of the request alone | Built first. All five mixers shuffled, 264 s from close to tally, but requests for the log still timed out, presumably behind chunks on the same connection |
| Progress of any response from that server | Chosen |

Over 400 kbit/s, the previous release's `archive` failed after 37 s from one static mirror and after 135 s from seven. With the fix it had copied 17 and 14 MB
of 23 when the runs were stopped after 420 s.

**Cost.** A source that alone has a file can take 5.5 minutes for an attempt instead of 30 s. A slow reader can keep a permit that long unless another
client needs it. A reader needs a few round trips to reach its full read-ahead. The relay keeps its fixed timeouts, since the replicas replace it.

**Tests.** `SlowTransferTest`, `ReadAheadTest`, `ServerPoolTest.tricklingServerPreventsNoRetryOfAnotherAndIsThenInterrupted`, and
"the second verifier continues a slow download" in `verifier-files.test.ts`.
