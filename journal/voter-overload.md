# Cheap connections, and shedding before the handshake

**Problem.** Seven replicas of 0.2.0 just carried 2,500 browser voters a second. At 3,500, completed casts fell to a quarter, and 100,000 watchers locked voters out.

**Method.** `benchmarks/browser-load` on loopback, with one replica on 2 cores that stood for all seven (`--target-replica`), 20,000 descriptors and think times of 13 s.
Its election had one replica, so the peers' work and the collected statements are missing. Each figure is one run on a shared machine whose speed varied by up to a half.
All acknowledged ballots were at their receipts' indexes. No goal has been measured on separate machines.

**The question for separate machines.** Do seven replicas of 8 cores carry 10,000 voters a second across real links, and do 2-core replicas keep their throughput at twice their capacity?
One machine cannot say: the replicas alone have 56 cores, the generators and page hosts need 50 more, and 100,000 open connections need several hosts' descriptors.

## Where a voter's CPU goes

Milliseconds, from async-profiler over 15 to 20 s. Each column adds one change, and has another load.

| Part | 0.2.0, 100 a second | New admission, 100 | BoringSSL, 200 | The new page, 600 |
| --- | --- | --- | --- | --- |
| TLS: handshakes and records | 4.66 | 5.11 | 2.34 | 1.03 |
| Kernel | 2.29 | 1.99 | 1.51 | 0.61 |
| HTTP/2, Netty, Vert.x and admission | 2.74 | 1.84 | 1.49 | 0.66 |
| Ballot proofs, consensus and storage | 1.22 | 1.37 | 0.80 | 0.37 |
| Statements, receipts and status | 0.53 | 0.46 | 0.26 | 0.09 |
| GC, JIT and the rest | 0.95 | 2.60 | 1.64 | 0.37 |
| **Total** | **12.4** | **13.4** | **8.0** | **3.1** |
| Handshakes | 5.3 | 5.6 | 6.1 | 3.2 |
| Approximate capacity, voters a second | 130 | not found | 230 | 500 |

The middle columns had a younger JVM. Higher loads also batch better, which explains the fourth row. Admission saves nothing below the capacity.
Without network delay, a voter's time below the capacity is (median; p99): page 7; 524 ms, sign-in 6; 155 and cast 22; 173 with 0.2.0 at 100 a second,
and 2; 202, 1; 23 and 18; 62 now at 150. The page's p99 includes the generator's cold start.

The limit is the key exchange: X25519 twice, 0.07 ms, for each of three connections. A full connection table closes a voter's connection during each think time.

## Twice the capacity, for 60 to 100 s

| Replica and page | Offered | Casts a second: mean; lowest 5 s | Cast: median; p99 | Gave up after the page |
| --- | --- | --- | --- | --- |
| 0.2.0, old page | 250 | 149; 102 | 1.1; 52 s | 0 |
| New admission with the JDK's TLS, old page; others took a fifth of its cores | 250 | 92; 18 | 0.06; 3.6 s | 0 |
| With BoringSSL, old page | 500 | 241; 62 | 0.08; 2.0 s | 0 |
| With BoringSSL, new page | 1,100 | 602; 173 | 0.12; 9.4 s | 0 |
| The same, with think times of 13 to 39 s | 1,100 | 555; 297 | 0.03; 0.7 s | 0 |

The third row and the last column above predate the three repairs below. In these runs 0.2.0 collapsed in latency, but kept its throughput. In all of them 18 to 33% of the voters gave up at the page.

**Missed.** The mean stays near the capacity, but not every interval, and latency was not normal 10 s after the excess, but after 35 s or more. A new voter costs a third now and two thirds later.
So a replica admits twice its capacity until the first of them return, and then admits almost nobody; sign-ins waited 28 s at p99. Varying think times did not damp this, against my guess.
The remedy is to pace newcomers at the saturated handshake rate times their recent share. It is not built: both estimates are wrong just after a step or a pause, when it would refuse voters with idle cores.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The overload signal | None: handshakes run when the loop has served its open connections | A rate depends on the machine and the certificate |
| Order | Newest first, so that the served are too fast to be hedged | Oldest first gave handshakes a p99 of 1 to 3 s, and every client hedged |
| The excess | It waits without a TLS engine, and is reset when evicted. That took about 18% of the CPU with the old page | Leaving it in the kernel's backlog would not spare voters who have begun |
| Who has begun | The address's history; for frequent networks also a session ticket | A ticket alone: a browser offers it once, and has none for a second connection pool |
| Key exchange | X25519MLKEM768, Netty's default, since a recording links an address to a ballot | X25519 alone took 12.5% of the CPU instead of 24%. `-Djdk.tls.namedGroups=x25519,secp256r1` selects it |
| One flush for each turn of the loop | Not kept | Writes fell from 10.9 to 9.0%, and the loop's tasks cost as much more |

Three faults lost the connections of voters who had begun: refusing sockets while evicted ones were closing (1.8%), collisions in a direct-mapped history (about 1%, calculated),
and a carrier's newcomers taking their quarter of the turns ahead of them. Their repairs were not timed singly.

## Watchers

Beside 150 voters a second, whose cast p99 was 58 ms alone:

| Watchers | Equal to, on 7 replicas of 8 cores | Cast p99 | Voters who gave up |
| --- | --- | --- | --- |
| 7,000 | 200,000 | 209 ms | 0 |
| 30,000 | 840,000 | 409 ms | 8%, at the page |

**Missed.** Before its handshake, a watcher looks like a voter until it has polled that replica three times. One that waits moves to the next replica, so it gets 21 such connections.
A separate host name for the status would show in the ClientHello. Watchers during a count, the mirrors' throughput and receipt checks were not measured.

## Faults

Seven replicas in network namespaces shared 6 cores, at 100 voters a second with think times of 3 s, another page host and no added delay. Nobody gave up, and `board` is unchanged.

| Fault | Worst p99 of 5 s: cast; sign-in |
| --- | --- |
| None | 255; 103 ms |
| Two followers cannot reach the leader | 276; 159 ms |
| Two followers send 400 kbit/s | 692; 1,556 ms |
| The leader is suspended for 15 s | 671; 790 ms |
| The leader and a follower are killed | 354; 166 ms |

With cold replicas and a median cast of 270 ms, the page sent 0.56 hedges for each cast. Its allowance of 250 ms leaves little room above a board with 40 ms round trips.

**A slow replica kept its voters.** A status poll is not hedged, so one answer of 1 s made that replica the page's favourite and also counted as a slow board, which turned hedging off.
Counting slow replicas before giving up hedging would have added two handshakes for each voter on a board that is slow everywhere. Instead the next lookup or cast leaves a replica that took 500 ms, which adds no request.
In simulated time (`requests.test.ts`), the cast beside two replicas of 0.5, 1.5 or 3.9 s takes the healthy 200 ms.
Two replicas that fall *silent* after the sign-in still cost 1 in 21 of the voters then in progress two hedge delays, about 1.5 s at 40 ms (calculated).

## The generator

Its TLS client uses trivial private keys, so it does no public-key operation. At 1,100 voters a second, before the replica refused any, it used 1.0 to 1.2 cores; the earlier one needed 13 ms for a voter of the old page.
Binding one source address made `bind` the bottleneck, so on loopback each browser has its own.
