# New connections at the peak rate

**Question.** In 0.1.0, 26% of browser voters gave up at 2,500 a second, and [admission](connection-admission.md) was rewritten without a test at that rate.

**Run.** One replica with a P-256 certificate and 20,000 descriptors got its share: 2,100 new TLS connections a second for 60 s, from random loopback
networks. Each requested the page, the manifest, the status or a credential, and stayed open. The replica, its six peers and the generator shared 8 cores. No ballot was cast.

**Result,** of one run. 2,278 of 126,000 connections failed, nearly all in one interval of 10 s, in which the handshake queue refused them and the p99 was 2.4 s.
The cause of that interval is unknown. The last 30 s had no failure and a p99 of at most 169 ms. Idle connections were evicted throughout, and the replica stayed ready.

So nothing crashed or collapsed.

## Whole voters

A generator loaded the page, looked up a credential and cast a real ballot, with pauses of 13 s and roughly the page's hedging and retries. Replica 0 had 8 cores, 20,000 descriptors
and new TLS connections from each voter. The other six shared 9 or 10 cores and pooled connections. Each row is one run.

| Pooled connections | Time at 2,500 a second | Voters | Receipts | Counted |
| --- | --- | --- | --- | --- |
| HTTP/1.1; the generator ran out of descriptors | 60 s | 167,500 | 34,902 | 39,417 |
| HTTP/2 | 50 s | 151,500 | 145,658 | 145,723 |

No node crashed, and all were ready afterwards. In the second run, 5,447 of the 5,842 voters who gave up did so at the page, and about 75,000 requests to replica 0 lost their
connection. Its cores were 38% idle, while the generator's and the other replicas' were saturated.

## The lost connections

That run recorded neither the replica's counters nor the phase of each failure. A smaller one did: one replica with 3 cores and 5,000 descriptors served only the page's four
requests, to 600 voters a second from random networks. It evicted idle connections throughout. Each row is one run.

| Generator | Its scheduling lag, p99 | Voters | Failed requests | Gave up | `handshake_limit` |
| --- | --- | --- | --- | --- | --- |
| 2 cores | 43 ms | 12,000 | 3 | 0 | 0 |
| 1 core, shared with 4 busy loops | 1.4 to 5.2 s | 18,000 | 48,866 | 11,836 | 51,599 |

The second row has the earlier symptoms: EOF and broken pipes, voters who give up at the page, and a replica that is over half idle. 48,647 of its failures were in the
handshake. A starved generator delays every handshake at once. They fill the table of unfinished ones, which then closes each before the generator has finished it, and retries keep it full.
So a starved generator can cause the symptoms; whether it did in the large run is unknown, and retries can themselves cause its lag.
The guess that independent browsers would need handshakes of 2 s ignored retries: [one pause of the replica sufficed](../bugs/network/handshake-collapse.md).
With a lag of at most 27 ms, 300 whole voters a second on one replica also lost 3,370 connections, to `handshake_queue` and `connection_limit`. All 12,000 got receipts.

The guess that eviction closes new connections was wrong for random networks, but [right for a carrier's NAT](../bugs/network/carrier-eviction.md), which the generator had not modelled.
A first attempt with six cold replicas on 2 cores showed only their saturation. No run had network delay.

With the eviction fix and a tenth of the voters behind carriers, seven saturated replicas on 5 cores took up to 150 whole voters a second. All 6,300 got a receipt and were counted; 332 requests needed a retry.

## The full rate again

`aa474b36` ran once on 32 cores: 8 for replica 0, 2 for each other replica, and 12 for the generator. A tenth of the voters were behind two carriers. After a ramp, 2,500 a second
arrived for 50 s. All 166,968 got receipts and were counted, and no request failed. At that rate a cast's p99 was at most 527 ms, and the generator's lag at most 20 ms.
Only replica 0 got new connections, and there was no network delay or fault. Both the product and the generator had changed, so the run does not show which caused the earlier failure.
