# Cheap connections, and shedding before the handshake

**Problem.** Seven replicas of 0.2.0 just carried 2,500 browser voters a second. At 3,500, completed casts fell to a quarter, and 100,000 watchers locked voters out.

**Method.** `benchmarks/browser-load` on loopback, with one replica on 2 cores that stood for all seven (`--target-replica`), 20,000 descriptors and think times of 13 s.
Its election had one replica, so the peers' work and the collected statements are missing. Each figure is one run on a shared machine whose speed varied by up to a half.
All acknowledged ballots were at their receipts' indexes. [A later part](#on-separate-machines) has the goals on separate machines, and [another](#two-small-clusters) their current verdicts.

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
The remedy is to pace newcomers at the saturated handshake rate times their recent share. Both estimates are wrong just after a step or a pause, so [another rule](#pacing-newcomers) was built.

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
A separate host name for the status would show in the ClientHello.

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

## On separate machines

**Question.** Do seven replicas of 8 cores carry 10,000 voters a second across real links, and do 2-core replicas keep their throughput at twice their capacity?
One machine cannot say: the replicas alone have 56 cores, the generators and page hosts need 50 more, and 100,000 open connections need several hosts' descriptors.

**Method.** Two clusters of 41 and 52 VMs; [the last part](#the-first-three-clusters-figures) has the figures. Each held one election on 8-core replicas and one on 2-core ones.
All had AVX-512; some of cluster 2 lacked `avx_vnni` and `avx512_vp2intersect`, and lost up to 260 s to other guests in their first 5 minutes. The same 2,500 voters had a cast p99 of 372 ms on one and 634 on the other.

**The office hosts the page,** on nginx with the supplied configuration: 45 KB for 10,000 voters a second is 3.6 Gbit/s, half of all the replicas' links. The hosts share one name, and a refused connection leads to the next.
They were not capped, and a host that dies silently was not tried. Only the 10,000 took their status from mirrors. Cluster 1's first runs had the earlier page of 71 KB, and all its runs had earlier forms of the pacer and of the rule for slow replicas.

| Goal | Verdict |
| --- | --- |
| 10,000 voters a second, cast p99 under 1 s | **Missed:** 2.7 s. The rate held. Seven of 16 generators saw 962 to 1,007 ms, and one that ran out of descriptors 12.6 s. Sign-ins had 1.9 s or more everywhere |
| Failover at 5,000 | Met. The worst 5 s had a cast p99 of 942 ms |
| Slow disks, slow links, no link to the leader | Met for casts. **Missed for sign-ins** with slow links (4.5 s) and, just, slow disks. A page that has had a slow answer waits 4 s before it hedges, and 1 in 6 move to the other slow replica |
| Twice the capacity: 80% of the casts | The mean is 94%. The worst 5 s had 80% on cluster 1, and **77%** on cluster 2, where 1,100 was a little above the capacity. **Missed** for 25 s after an outage |
| Normal latency 10 s later | **Missed:** casts after 15 and 30 s, sign-ins after 85 s. The page keeps a refused voter trying for that long, so the excess outlasts its arrivals. Only turning those voters away would meet the goal |
| 200,000 direct watchers cost under 20% | **Missed:** the cast p99 grew by 55 and 68%, and close-to-tally by 79%. Their 18,000 handshakes a second take 2 cores of each replica |
| 1,000,000 watchers on mirrors | Met at 95% of that rate, on 100,000 connections. The mirrors' load equals 27 direct watchers. A mirror that was idle sends its old file until its first refresh ends |
| 10,000 receipt checks, p99 under 1 s | **Missed:** 1.6 s, with 4.3 of 8 cores busy. The page from nginx had 1.4 s in the same run, so the cause is probably outside the replicas |
| The old page collapses nothing | **Missed:** 83 to 200 casts a second, against 300 before the step. Replicas reset over 20,000 connections a second, and the generators ran out of descriptors. Its capacity was not measured |

On cluster 1, the check of the 8-core election's log had not ended when the machines were shut down: downloads are throttled until the result. So the failover and the three faults lack it.
Two runs at 10,000 on that cluster, without mirrors, made 7,000 to 8,000 casts a second; its 10 generators lagged by 600 ms and ran out of descriptors.

### Where a voter's time and CPU go

Before is release 0.2.0, whose replicas served the page. Times are at 2,500 voters a second on seven machines, after on cluster 1. The limit counts round trips of 40 ms: two for a connection, one for each request,
one to the peers, and four for consensus. CPU is from the first table, and after from 20 s of one replica at 10,000.

| Median; p99, in ms | Before | After | Limit |
| --- | --- | --- | --- |
| Page | 380; 1,000 | 212; 303 | 160 |
| Sign-in | not recorded | 180; 260 | 160 |
| Cast | 340; 750 | 286; 372 | 280 |

| CPU of all replicas, in ms | Before | After |
| --- | --- | --- |
| TLS | 4.66 | 0.84 |
| Socket calls | 2.29 | 0.33 |
| HTTP/2, Netty, Vert.x and admission | 2.74 | 0.65 |
| Ballot proofs, consensus and storage | 1.22, on one replica | 0.75 |
| Statements, receipts and status | 0.53 | 0.57 |
| GC, JIT and the rest | 0.95 | 0.13 |
| **Total** | **12.4** | **3.3** |

At 10,000 the replica's process used 4.7 cores, and the VM's own services, mostly its network tunnel, 1.2. The slowest voters were those of VMs that lost time to other guests.

### Pacing newcomers

`NewcomerPacer` gives each loop one newcomer in 12 n / (n - 1) times a resumed handshake's first flight, for n processors, and corrects that slowly. Casts a second at a step from 550 to 2,200 on 2 cores, one run each:

| Factor at the step | Worst 5 s | Cast p99 | Remark |
| --- | --- | --- | --- |
| About 27, learned from 20 in an earlier overload | 882 | 1.5 s | The page never left a slow replica |
| 12, new JVMs, no resumed handshake yet | 609 | 72 s | The page left a replica that took 500 ms, and was a newcomer at the six others |
| 24, new JVMs, no resumed handshake yet | 451 | 6.8 s | It returned to that replica after one failure. The first 13 s were not paced, and made one wave |
| 24, after 120 s at the capacity | 843 | 2.4 s | A page that was ever refused does not leave. This is shipped |

- One factor for all sizes failed: 20 held 8 cores at 1,360 newcomers a second, below the peak's 1,430, and 2 cores needed 27.
- There is no run without the pacer on seven machines. The third row's wave is the nearest to it.
- **Open:** the pacer may have delayed sign-ins at 10,000. Three replicas with little stolen time had 2 idle cores while connections expired in their queues, and no counter shows the rate.
- It cannot tell a voter from a watcher or a visitor who leaves, so a crowd of those is admitted at the voters' rate, which then rises by 20% a minute.

### Refusals are not free

With the page on another host, a refused voter keeps retrying. On one core at twice its capacity, accepting and resetting those connections took about two thirds of the CPU, and the pacer's rate fell to 100 to 150 of about 250 a second.
So a page that has had no response counts failures across its queries, and backs off to 16 s. It was not timed alone. A refusal in `accept`, before Netty has a channel, should cost 40% of today's by that profile;
it was [built next](#why-the-old-page-collapsed).

## Why the old page collapsed

**Method.** One replica on one core stood for all seven, with its compiler threads elsewhere. The old page arrived at 70 a second, near the capacity, and then at 280 for 60 s. One run each, on a machine whose load varied.
For the last row a temporary build scored the last byte of an address, which a browser's seven aliases shared.

| Each row adds | Casts a second, 25 to 85 s after the step | Admitted voters who gave up at the sign-in |
| --- | --- | --- |
| Nothing | 10 | 41% |
| Refusal in `accept`, and a measured pacer | 15 | 36% |
| One order on all replicas | 58 | 8% |

- **Refusal in `accept`** cut the refusals' share of the CPU from about 55% to 20%, at 5,000 a second; three quarters of the rest is the kernel. With a PROXY header, 79% were refused there. I expected it to end the collapse, and it did not.
- **The cause was partial admission.** That page needs three replicas. Each admitted a few percent of the attempts at random, so most admissions went to voters who never got three, and who then retried at all seven.
  `NetworkScore` gives all replicas one order without communication. The price: a network out of turn waits for minutes, and not for a lucky attempt.
  Oldest first would also agree across replicas, but every voter would then make all of its refused attempts. Sharing admitted addresses would leak them between operators.
- **The pacer held an idle replica at 97 voters a second,** where the next build served 130 to 165. It charged each newcomer as a whole voter, and corrected that by 20% a minute. It now divides the sustained rate by the utilization, which replaces the correction.

## A third cluster

**Question.** Do real replicas, each with its own queue and clock, admit the same newcomers, so that the old page keeps its throughput? One machine cannot say: its one replica stood for all seven, and so agreed with itself.
And do 10,000 voters or checks a second, and 200,000 watchers, meet their goals once the pacer follows the utilization, watchers poll more rarely and the generators keep up? Those need 56 cores for the replicas and 120 for the load.

**Method.** 55 VMs with 228 vCPUs for 25 minutes, about 82 core-hours; all lacked `avx_vnni`. [The last part](#the-first-three-clusters-figures) has the figures. The base load's cast p99 was 708 ms, against 372 on cluster 1.
Both logs passed the check, with 1,841,739 and 652,519 acknowledged ballots. The failover and the slow replicas were not repeated.

| Goal | Verdict |
| --- | --- |
| 10,000 receipt checks | Met: 757 ms. The scenario now ramps its load, which used to start on cold generators; the share of that in the gain is unknown |
| 200,000 direct watchers | Met for casts (+6%) and the count (-6%); **sign-ins +31%.** `Retry-After: 20` cut the polls from 22,000 to 8,600 a second. They still take about 1.3 cores of each replica, and 1% took over 5 s |
| 10,000 voters | **Missed, and not a valid run.** All six page hosts saturated, the replicas too, and generators lagged by up to 505 ms. Casts held 7,500 a second. In the samples read, the pacer's limit was above the admitted rate |
| Twice the capacity | The mean is 100% of the 1,000 that had held for 40 s; the backlog later drained at 1,300. **Missed, and worse than on cluster 2:** 41% in the worst 5 s, and a cast p99 of 3.2 s |
| The burst after an outage | **Missed** for 20 s, of which 13 are a think time; then 89%, and 65% in the worst 5 s |
| Normal latency 10 s later | **Missed:** 80 s, for the same reason as before |
| The old page | **Missed:** 43% of its capacity. The replicas agreed: 13% of the admitted gave up. But 25,000 refusals a second left the process 42% of its 2 cores; the tunnel and stolen time had the rest |

- **The wave was my pacer's fault.** A saturated process showed a utilization of 45%, so the limit was twice the capacity, and the old page's cheaper newcomers had raised it further. `CpuMeter` now reads the machine's idle time.
  On the cluster that build read 97 to 100% at saturation, but **its effect on a step is unmeasured:** the restart that installed it spoiled the last run.
- **Seven cold replicas of 2 cores, restarted under load,** made under 300 casts a second for 90 s and about 460 for the next 80, at 2,000 offered. Few voters had resumed, so nothing was paced. The compiler probably lacked the CPU; no profile shows it.
- **Late handshakes are the next waste.** At 10,000, 1.2 million sign-ins sent 1.5 million hedges, and replicas made about 3.1 million handshakes where 2.3 sufficed. A connection near the cutoff waits up to 10 s, and is served after its page has moved on.
  A timeout below the hedge delay should recover that, but it changes the cutoff's dynamics, and no cluster was left to try it.
- **Two slow replicas** still cost 1 sign-in in 21 a second slow attempt. Every remedy adds a request on a board that is slow everywhere, so only the lookup's first hedge was shortened, from about 900 to 640 ms (calculated).

### Where a voter's time and CPU go now

| Median; p99, in ms | 2,500 voters | With 200,000 watchers | Limit |
| --- | --- | --- | --- |
| Page | 167; 284 | 167; 360 | 160 |
| Sign-in | 209; 598 | 227; 786 | 160 |
| Cast | 346; 708 | 360; 749 | 280 |

CPU is from 20 s of one saturated replica, times seven, for each completed cast. It includes the wasted handshakes, and the machines were about 1.4 times slower than cluster 1's.

| CPU of all replicas, in ms | Earlier, at 10,000 | Cluster 3, overloaded |
| --- | --- | --- |
| TLS | 0.84 | 1.23 |
| Socket calls | 0.33 | 0.36 |
| Accepting and refusing | in the other rows | 0.23 |
| HTTP/2, Netty, Vert.x and admission | 0.65 | 0.84 |
| Ballot proofs, consensus and storage | 0.75 | 0.69 |
| Statements, receipts and status | 0.57 | 0.66 |
| GC, JIT and the rest | 0.13 | 0.57 |
| **Total** | **3.3** | **4.6** |

## Two faults of the cutoff

A backlog of watchers started the cutoff, so all replicas reset the same networks, and with them any voter at those addresses, for minutes. It also used up the newcomers' burst allowance.
Now only newcomers start it, and watchers are served newest first. Such a voter still shares the watchers' twentieth of the time, but each attempt has a new chance. A waiting watcher now holds its socket until the timeout.

- Preferring connections without a session ticket was rejected by reasoning: a refused watcher loses its ticket, so watchers would fill that class too.
- The cost for voters is **unmeasured.** With 12,000 watchers at four times the poll rate, 469 of 9,000 sign-ins showed an error before and 1,341 after, and nobody gave up. But the machine was saturated for half of the first run and all of the second.

## Two pacer changes, both reverted

One replica on 2 cores with a capacity of about 800 was restarted, and got 1,400 voters a second for 90 s. Other work kept 11 to 32 of the machine's cores busy. One run each.

| Pacer | Casts | Cast p99 | Casts that showed an error |
| --- | --- | --- | --- |
| Shipped: no limit before the first resumption | 66,025 | 30 s | 1,802; nobody gave up |
| Estimate from newcomers' handshakes during an overload (`3543a2c4`), two runs | 36,489 and 47,247 | 0.2 and 1.3 s | 0 |
| That, and the mean of four windows in place of their minimum below saturation | 63,918 | 0.2 s | 0 |

- **A restart is slow because of the compiler and the refusals.** C2 took 0.4 to 0.7 cores for the first 40 s, and the acceptor 0.3 to 0.4 at 14,000 refusals a second. Pacing removes the wave, but frees no CPU.
- **The mean failed on separate machines.** After a pause, earlier windows were divided by the utilization of an idle replica, which gave limits of 285 newcomers a second for each loop, against a capacity of about 72. Capping it at the last window still gave 166. The simulations had no pause.
- **`CpuMeter` reads the whole machine.** A replica that is pinned to some cores of a busy host counts as saturated: it used 1.2 to 1.5 of its 2 cores beside a backlog. This lowers the second row, and is not fixed.

## Two small clusters

**Questions.** Does the release's build keep 80% of the capacity of seven 2-core replicas at twice that load: at a step, after an outage, after a restart and with the old page?
And does it still meet the failover and slow-replica goals on 8-core replicas? One machine cannot say: its one replica has no peers, and other work changed its speed by a factor of two within a run.
The first needs about 55 vCPUs for 25 minutes, the second about 120 for 15. 10,000 voters a second need over 220, which the remaining 52 core-hours do not allow beside these.

**Method.** 52 vCPUs for 33 minutes, and 112, later 88, for 13: 51 core-hours. Round trips took 40 ms, replicas had 1 Gbit/s, and nginx served the page. Each figure is one run. Both logs passed the check, with 856,313 and 1,413,350 acknowledged ballots.
The 2-core replicas carried 800 voters a second with a cast p99 of 0.6 s, and completed 1,000 for 25 s while they refused some. Percentages are of 1,000, as on cluster 3.

**No 2-core run had the shipped pacer,** because the two changes were judged by these runs, and no budget was left to repeat them. The 8-core runs are of `d5f5364f`.

| 2-core replicas, 2,000 offered for 120 s | Pacer | Casts a second: mean; worst 5 s | Cast p99 | Verdict |
| --- | --- | --- | --- | --- |
| Step | Both changes | 952; 369 | 4.9 s | **Missed.** After the excess, the cast p99 was under 1 s in 35 s, and sign-ins were normal in 90 s |
| Step, 4 minutes after a restart | Both, the mean capped | 769; 435 | 5.1 s | **Missed:** 40 and 100 s |
| After 60 s of suspension, 3 minutes after a restart | `3543a2c4` | 388; 180 for 30 s, then 628; 488 | 5.5 s, after the first 30 s | **Missed.** 976 voters gave up at the cast |
| From a restart of all replicas | Both, the mean capped | 311; 69, from 30 to 120 s | 6.6 s | No better than cluster 3. About 700 after 170 s |
| The old page: 1,000 offered, and a capacity of about 425 | Both, the mean capped | 179; 102 | 2.8 s | **Missed:** 42% |

Generators ran out of descriptors in the last three rows, and lagged by up to 130 to 491 ms in all five. In the first step, a saturated replica's 2 cores went to its process (44%), other programs and the kernel, mostly the tunnel (38%), and stolen time (15%).

- **Refusals set the level.** A refused voter makes about 13 connections, half of them for the status poll, so the board resets up to 17,000 a second, and 25,000 with the old page. With few refusals left, the same replicas made 1,200 to 1,300 casts a second.
  A poll that backs off fully after three failures would save about a fifth (calculated), and delay the recovery from a short loss of the network. It was not built.
- **The first wave sets the worst 5 s.** The estimate alone, 113 newcomers a second for each loop, is 1,580 for the board. So the shipped pacer probably misses too, by less.
- **Sign-ins cannot be normal after 10 s.** A refused voter tries for 81 s, so tens of thousands are still trying when the excess ends. Serving them in 10 s needs several times the capacity.

| 8-core replicas | Gave up | p99: sign-in; cast | Largest lag | Verdict |
| --- | --- | --- | --- | --- |
| 2,500 a second, 10 s before the faults | 0 | 259; 391 ms | 40 ms | |
| 5,000, the 25 s before the kill | 0 | 518; 671 ms | 126 ms | |
| 5,000, the 90 s after the leader, its successor and a page host are killed | In the whole run, 105 at the sign-in, 1 at the cast and 68 at the page, of 634,942 | 56; 29 s | 466 ms | **Missed.** Casts fell to 3,656 a second, and were near 5,000 after 50 s |
| 2,500 for 120 s; the leader and its successor have 20 disk operations a second | 0 | 1,400; 1,507 ms | 491 ms | **Missed.** The five of six generators that kept up saw 913 to 966 ms; 1,003 to 1,056 ms |
| 2,500 for 120 s; those two, now followers, have 10 Mbit/s and 200 ms more | 3,969 at the page, on generators without descriptors | 7.8; 6.1 s | 184 ms | **Missed.** The first 90 s, before most of that shortage, had 4.5; 1.7 s |

Generators also ran out of descriptors in the failover, 15,590 times. The partition from the leader was not repeated, nor were 10,000 voters, the watchers, the mirrors and the receipt checks.

- **The pacer throttles a failover.** A dead replica's voters are newcomers at the five others, which adds about 70 a second for each loop to 125 (calculated). One replica's log shows 180 to 192 admitted, at an estimate of about 185, while each had 1.4 to 1.9 idle cores.
  The cutoff then resets the same networks everywhere, so voters who have signed in wait for a minute. Cluster 1 met this goal on faster machines, with an earlier pacer.
  The remedy is to let a voter prove its sign-in to another replica before the handshake, for example with session tickets that all replicas accept, or to raise the limit while peers are down. Neither was tried.
- Replicas with slow disks answered 80,000 casts with status 503, and those voters moved on. Those with 10 Mbit/s repeatedly lost their consensus links after about 20 s.

## The first three clusters' figures

The manual had this table until the runs above replaced its rows on faults.

Each row is one run of 120 s. Replicas had 8 vCPUs, 1 Gbit/s, round trips of 40 ms and 20,000 descriptors. nginx served the page from 5 to 8 uncapped hosts
of 4 vCPUs. The tunnelled network took about one core of each busy VM, and on cluster 3 the shared hosts withheld 5 to 23% of a replica's time.
Clusters 1 and 2 ran earlier admission code, and cluster 3 paced newcomers by the process's utilization alone. Every acknowledged ballot was at its receipt's log index, but cluster 1's log was not checked.

| Load | Cluster | Gave up | p99: sign-in; cast |
| --- | --- | --- | --- |
| 2,500 voters a second | 3 | 0 | 598; 708 ms |
| The same, and 200,000 watchers on the replicas | 3 | 0 | 786; 749 ms |
| 10,000, with status mirrors | 2 | 633 of 1,220,000, on a generator without descriptors | 6.0; 2.7 s |
| The same, on replicas and page hosts that saturated at 7,500 casts a second | 3 | 10% | 74; 13 s |
| 5,000; the leader, its successor and a page host are killed | 1 | 0 | 462; 634 ms |
| 2,500; those two have 20 disk operations a second | 1 | 0 | 1,011; 630 ms |
| 2,500; those two have 10 Mbit/s and 200 ms more | 1 | 0 | 4,489; 868 ms |
| 2,500; two replicas cannot reach the leader | 1 | 0 | 577; 679 ms |

| Load | Cluster | Result |
| --- | --- | --- |
| 105,000 polls a second, those of 950,000 watchers, at 8 mirrors during a count | 2 | A status is at most 6 s old, once a mirror has had a request. The replicas get 3 requests a second |
| A count of 1,841,741 ballots with one mixer | 3 | 29 s alone; 27 s with 200,000 watchers on the replicas, who each poll every 20 to 25 s |
| 10,000 receipt checks a second after the result | 3 | All succeed; the median is 261 ms, and the p99 757 ms |
| 2-core replicas that carry 1,000 voters a second get 2,000 | 3 | 1,000 casts a second, and 409 in the worst 5 s. Latency is normal 80 s after the excess |
| The same after all replicas were suspended for 60 s | 3 | 148 to 613 casts a second for 20 s; then 890, and at least 651 |
| They carry 500 a second with `-- --old-page`, which retries as release 0.2.0 does, and get 1,000 | 3 | 215 casts a second, and 90 in the worst 5 s |

Distrust a phase whose `lag_p99_ms` exceeds 100, or that counts `GENERATOR_OUT_OF_DESCRIPTORS`: here the rows with 10,000 voters, the suspension and the old page. A generator of 4 vCPUs makes about 500 voters a second.
