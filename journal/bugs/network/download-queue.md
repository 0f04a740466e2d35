# Networks without credentials locked out auditors

**Found by** a review (model), by calculation: 64 networks fill the reserve of the download table. On real processes, an `audit` of one replica with 10 ballots
ran beside networks that requested a tile with an HTTP/2 window of 0, and repeated each refused request after 20 ms. Each figure is from one run.

| Design | 70 networks | 200 networks |
| --- | --- | --- |
| Refuse at once | verified in 4 s | failed with 503 after 37 s |
| A queue; a network keeps its permit for requests that already wait | verified in 3 s | unfinished after 150 s: the audit's requests are sequential, so each waited for a turn |
| It also keeps it for 500 ms without a request | not run | verified in 9 s |

**Cause.** A request without a permit got 503 at once. A permit that became free or revocable went to the next arrival, and attackers retry far faster
than an auditor's one attempt a second.

**Fix.** Public downloads and segments wait in `PermitQueue`, whose networks take turns. A network keeps its permit for its next requests for 5 s, which is as
long as a stalled reader can.

**Regression.** A tester (model) paused a replica for 600 ms under 400 single requests a second. Every permit then waited 500 ms for a second
request, so the queue never drained and 44% got 503. At most a quarter of the permits now wait; `PublicRequestTest.queueOfSingleRequestsDrains` shows it.

A larger table was rejected: each permit can hold a response of 1 MiB. Clients without credentials cannot be told apart, so no rule gives an auditor
more than its network's share.

**Cost.** A refusal can take 15 s. Beyond 512 waiting networks requests are refused as before. The voters' tables have no queue, because their requests hold a permit only while the replica works on them.

**Tests.** `LogRoutesTest.auditorGetsTheNextPermitWhileOtherNetworksHoldTheReserveToo` got 503 before. `PublicRequestTest` covers stalled readers.

## Hundreds of networks: open

The same load on 0.2.0, one run each: `audit` verified in 4 s alone and in 20 s beside 200 networks, and failed with 503 after 32 s beside 700.
The 128 permits change hands every 5 s, so 384 networks get one within the queue's 15 s, and only 512 can wait.
`PublicRequestTest#auditorIsServedBesideHundredsOfStalledNetworks` is marked as expected to fail. No fix was built. By calculation:

- A longer queue or timeout only moves the threshold.
- Turns that shorten with the queue last about 2 s at 700 networks. In a crowd of honest auditors, nobody below 4 Mbit/s would then finish a chunk of 1 MiB.
- Demoting networks whose transfer was aborted fails against a client that disconnects just before.
- Streaming from the disk would let a stalled reader hold no permit, but replaces the response path. 700 networks that do read would still get one chunk in 37 s each, at 20 MB/s.
