# Distributing a shuffle

## The question that one machine cannot answer

On one 32-core machine, 7 replicas and 5 mixers with 150,000 ballots took 17.1 s from close to tally with the relay and
16.0 s without (one run each, including about 4 s of casting backlog). Loopback has no bandwidth limit and all nodes share
the cores, so neither uploading once nor overlapping can gain anything there. **How long is a step when each operator
has its own 8 cores and its own link of 1 Gbit/s at 40 ms?** The smallest cluster that answers this has 7 replicas,
5 mixers and one machine for the voters.

Every figure below is from one run: virtual machines with 8 vCPUs of AMD EPYC (AVX-512), a tunnelled network with an MTU of
60,000 bytes, and a certified tally that equals the workload's. All but the last row below were also audited.
Machines differ in speed, and runs with
different code were not always on the same ones, so differences below a second a step are within the noise.

## Whole steps

Seconds from one lease to the next, with 5 mixers. The roofline of the wire is 0.78 s for each million ballots.

| Ballots | Code | First step | Later steps | Close-to-tally |
| --- | --- | --- | --- | --- |
| 1,000,000 | Direct upload; download after the entry is logged | 10.2 | 8.8 to 9.8 | 56.5 |
| 1,000,000 | Relay, verification on arrival, commitment prepared ahead | 4.2 | 2.9 to 3.6 | 25.8 |
| 4,000,000 | The same | 22.6 | 8.1 to 9.7 | 85.1 |
| 4,000,000 | Overdue requests stay open; preparation in the background; pre-touched heap on huge pages | 11.4 | 7.7 to 11.4 | 71.6 |
| 4,000,000 | The next holder starts on the announced output, and verifies in the background | 10.6 | 7.8 to 8.2 | 65.3 |

The phases separate the gains of the second row: the relay cut the time until storage from 6.5-7.5 s to 1.7-2.5 s, and
verification on arrival cut the time from storage to the next lease from 2.2-2.3 s to 1.1-1.5 s. Preparing a commitment
takes 0.3 to 0.5 s for each million, which left the critical path; it was not run by itself. Nor were the three changes
of the fourth row, the follower's pause, or hashing the input outside the state's lock. The first lease comes 0.5 to 0.9 s
after the close at every size. The last row cut the holder's wait for its own proof from 2.5-6.4 s to 0-1.8 s.

## The transfer alone

392 MB to 10 receivers, median seconds until the first sixth and the whole had arrived. The roofline is 3.14 s.

| Chunks in flight | Order | First sixth | All |
| --- | --- | --- | --- |
| 50, in a cold JVM on new connections | Bounded lookahead | 3.3 | 6.0 |
| 50 | Each relay at its own pace | 1.1 | 3.7 |
| 50 | Bounded lookahead | 1.1 | 3.8 |
| 30 | Bounded lookahead | 0.9 | 3.9 |
| 20 | Each relay at its own pace | 1.1 | 4.8 |
| 50, one relay dead | Each relay at its own pace | 2.2 | 3.7 |
| 50, one dead and one stalling | Bounded lookahead | 3.3 | 6.1 |
| 50, one dead and three stalling | Bounded lookahead | 3.4 | 7.0 |

Receiving, hashing and sending cost about 3 s of CPU for each node, TLS included. The window is now 40.

## What failed

- **Aborting a slow request.** A cold start or a 500 ms collection made honest relays miss the hedge delay. Each abort
  closed a connection, and moved the stripe to the replicas and then to the holder for the rest of the lease: the first
  output took 10 s instead of 3. A late response now reinstates the relay, and that output takes 4.4 s.
- **Bounding the lookahead**, so that chunks arrive in the order of decoding, gained nothing with honest relays and
  lost 0.6 s with a dead one. It was removed.
- **The guess that the wire is the limit.** It is the replicas' cores: decoding ends 3.0 to 3.7 s into a step, the sums
  over `e` take 1.4 to 1.8 s, those over the reply 2.2 to 2.3 s, and consensus 0.3 s. For 300 s the step must fall to
  6.7 s.

## Not built

- Relaying commitments: 47 concurrent authors of 652 MB each do not fit the relay's memory. Mixers download them from
  the replicas, 1.2 TB at the target, which is at least 23 minutes and must end before the close.

Slow relays, balanced stripes and the later measurements are in [streaming-verification.md](streaming-verification.md).

## Timeouts

The defaults stay. A lease at the target is 54 s, of which 37 s are for the step: 2.5 times the slowest storage above
(15.0 s), and longer than the 30 s after which a holder uploads directly. Three mixers that stop after `Ready` cost three
leases and the 30 s of grace; at 500,000 ballots that predicts 108 s, and 108 s was measured.

That run took 215.8 s in all, with steps of 2.1 to 3.0 s. In a run of 250,000 ballots and 5 mixers (12.3 s), all replicas lost
power and their unsynced writes at 2,500 ballots a second; none of the 262,578 receipts was lost.
