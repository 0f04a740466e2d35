# Keeping the verifiers busy

**The question for several machines.** A step took 8.0 s, in which a replica's cores first waited for the wire. How long
is it if they never wait? On one machine there is no wire to wait for, so this needs the 13 machines of [cascade.md](cascade.md).

## Steps with 4,000,000 ballots and 5 mixers

Seconds, one run a row; every certified tally equalled the workload's. Rows 2 to 8 ran on the same machines, and rows 3 to 7 on
processes restarted from a copy of the disks before the close of row 2.

| | Code | First step | Later steps | Close-to-tally |
| --- | --- | --- | --- | --- |
| 0 | Before, with a pre-touched heap | 10.6 | 7.8 to 8.2 | 65.3 |
| 1 | Announced seed, sums by segments, deferral; heap not pre-touched; by mistake no concurrent decoding | 11.1 | 7.7 to 9.7 | 67.5 |
| 2 | Concurrent decoding; the next holder defers; 48-bit limbs | 10.5 | 6.5 to 7.9 | 59.3 |
| 3 | Pre-touched heap; segments of 2^19 instead of 2^18, with larger bucket chunks | 10.0 | 6.7 to 6.9 | 58.8 |
| 4 | Decoding in batches of 2^18, above the sums over `e` in priority; 52-bit limbs | 8.3 | 5.4 to 5.9 | 51.4 |
| 5 | Row 4, but the sums over `e` wait for the output | 8.9 | 6.3 to 6.5 | 53.7 |
| 6 | Row 4, and one replica relays each chunk after 0.85 s | 9.8 | 7.1 to 8.1 | 59.0 |
| 7 | Row 6, with suspension | 10.4 | 6.3 to 6.5 | 55.4 |
| 8 | Default options; nodes touch 90% of the heap themselves | 8.6 | 5.6 to 7.1 | 53.7 |

By itself the announced seed gains 0.7 s a step (rows 4 and 5), and suspension 1.1 s with a slow relay (6 and 7). Without hedging on
lag, that relay would need 12 s (calculated). The other changes were not run apart from the faster arithmetic, which probably gave
most of the rest. With deferral no trustee was more than one step behind at any seal, although machines differed by half in speed;
there was no run without it.

**Roofline.** In row 4 the replicas' cores are over 90% busy until the verdict, and a profile of row 2 has 85% of the Java samples in
arithmetic threads. The output needs 2.1 s on the wire and takes 3.0 to 3.6 s, the sums over the reply then take 1.7 s, and consensus
0.4 s. Faster arithmetic now gains only in that second part.

## 46 relays

With 40 mixers and 1,000,000 ballots, a step took 2.7 s and its output 1.6 s instead of 0.5. **Is that excess fixed, or does it grow
with the ballots?** That needs 47 machines, but no election and no disk. The prototype of `RelayBenchmark` sent 392 MB of random bytes through
`BlobRelay`, with 8 spinning threads on each node. Median seconds over the receivers, one figure for each lease after the first:

| Least hedge delay | Requests to a relay, to the holder | Output | Output and reply | Hedges |
| --- | --- | --- | --- | --- |
| 1 s | 1, 1 | 6.1, 4.9, 5.1 | 6.9, 6.2, 6.2 | 476 to 929 |
| 1 s | 2, 2 | 6.3, 6.4 | 6.5, 6.8 | 606, 817 |
| 1 s | 1, 2 | 6.6, 6.2 | 7.4, 6.9 | 265, 270 |
| 1 s | 1, 4 | 6.0 | 6.9 | 3 |
| 1 s | 2, 1 | 5.1 | 6.0 | 1,516 |
| **2.5 s** | **1, 1** | 4.1, 4.6, 3.7 | 4.9, 5.8, 4.7 | 0 to 102 |
| 2.5 s | 2, 1 | 4.2, 3.5 | 5.0, 4.7 | 2, 258 |

The first lease, in cold JVMs, took 8.1 s for the output with 1 s and 6.6 s with 2.5 s. The guess that the window was too small was
wrong. Needless hedges went to the replicas, whose links are already full, and made them late in turn. The delay now grows with the
number of trustees. The limit on a stripe's lag stays at 2 s, where the last two rows had 5 s; at most 5 of 2,070 stripes exceeded
2 s from the fourth lease on. The last row may be better still, but is within the noise.

## What failed

- **The guess that idle cores were the main loss.** Row 1 showed typical machines 90% busy for 7.5 s of a step.
- **Hedging on a lag of 1 s, with reinstatement.** In a cold first step it moved seven honest stripes at once.
- **Hedging on lag alone.** Every lease paid 1.7 s to find the same relay again. A holder can frame relays for suspension, but
  only a quarter of them and for seven leases.
- **Background priority alone for the next holder.** Its proof was still 3 to 5 s late, because a background job keeps its calling
  threads. It now leaves out the sums over the reply.
- **A heap that grows on demand.** Collections into untouched pages paused for up to 1.0 s, against 0.12 s when pre-touched, and each
  pause stalls a stripe for everybody. In row 8 the untouched rest still cost up to 1.3 s on seven nodes, so all but 256 MiB is now
  touched, which was not measured again. It took 26 to 32 s, so a node that starts after the opening time skips it.
- **Pacing commitment downloads in the mixers** (commit 5f01772). The replicas' own limit is lower, and made it redundant.

## Not built

- Always deferring in mixers. It saves them 36 of 78 additions, but leaves 48 for the seal and delays every alarm.
- Sending the reply first. The next holder needs the output early, and the reply arrives before the cores are free.
- Sending y coordinates. They would save about 1.5 s of decompression and cost 2 s on the wire.
- Computing decryption shares before the seal. The replicas have no idle core then, and every shard waits for one. Of the 18 s from
  seal to result, a share takes 9 s, combining 7 shares 1.4 to 2.2 s, and the slowest replica up to 5 s more. Combining 30 shares of
  1,000,000 ballots took 1.9 to 3.6 s.
- A limit on a slow backup, which may take twice the hedge delay for each chunk of a stripe whose relay is faulty too.
- Shortening the first step, which decodes the input, hashes 1.3 GB for its seed and opens all connections.
