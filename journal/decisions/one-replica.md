# One replica for a voter, and none for a watcher

**Problem.** A voter opened six connections, and handshakes took 40% of the replicas' CPU. Watchers shared those connections, and locked voters out.

| Requests of a voter with a first ballot | Before | After |
| --- | --- | --- |
| To the page's host | 2 | 2 |
| To replicas | 6, at 3 replicas | 3, at 1 replica; 2 with a mirror |

`web/test/requests.test.ts` asserts the sequence. The CPU and the latency of collection under load have not been measured here.

| Choice | Rejected | Why |
| --- | --- | --- |
| `collect=true` on the existing route, with unchanged statements | A new route with one signature for each batch, over a Merkle tree | Evidence files and replicas of earlier releases keep working: the client just asks two more. A batch signature would save two signatures and two verifications for each voter, but add a format |
| The collector verifies its peers' statements | Passing them on | One faulty peer would send every voter of two replicas to a further one |
| The f successors, replaced when late | The fastest peers | Equal load, and the largest batches |
| A replica asks for signatures on its own newest block | Agreed blocks, such as the first in each second | No new rule, and no wait. Peers keep 128 snapshots |
| The page host's `Date` decides what is stale | A status that advances is live | A cache that replays with a delay would look live for ever |
| Watchers stay with a stale mirror | Asking the replicas | In an outage every watcher would arrive at once |
| Mirrors have an origin of their own | Proxying the status on the page's host, which saves a connection | A faulty replica's response could run as a script of the trusted origin |

**Failures.** The first retry loop compared the wall clock after each wait, and never sent again where the clock stood still. Delays are now computed once, and bounded.
After a reload that fails offline, Chromium reports the next one as a navigation and drops `history.state`; only `navigation.activation` shows it.
