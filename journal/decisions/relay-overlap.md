# Keeping the links busy between steps

**Question that one machine cannot answer.** An output took 3.3 to 4.4 s on a wire that needs 2.1 s. Is that the network's own limit, the congestion control,
a few slow stripes, or the CPU? This kernel cannot delay packets, and the stripes depend on the trustee count, so the smallest cluster is 47 small machines.

## What slowed the relay

The machines had 4 idle cores, 1 Gbit/s, round trips of 40 ms and an MTU of 60,000 bytes. `RelayBenchmark` at `97755e05` ran with a patch that logged every chunk. A first
attempt gave nothing, because the cold first lease outlasted the 8 s that the patch allowed it.

| Seconds for 264 MB to every machine | Median machine | Note |
| --- | --- | --- |
| The wire | 2.1 | |
| Plain TCP from all to all, CUBIC | 2.5 to 2.7 | The median flow ended at 2.0 s. About 0.2% of the segments were sent again |
| The same, BBR | 2.5 to 2.7 | Single flows took up to 8 s |
| The relay's first lease | 7.6, 8.9 | CUBIC, BBR. Handshakes, and TLS code that was not compiled yet |
| Its next three | 4.5 to 5.0 | |
| Every later one | Over 7, when the lease ended | |

1. **The holder's link is shared unevenly.** With one request of each relay in flight, the fastest stripe had left the holder after 1.5 s and the slowest after 5.4 s. A connection that had
   lost packets stayed at 250 ms a chunk even when the link was idle, and a stripe's lag added up over its 13 chunks. Forwarding took 190 ms a chunk for slow and fast relays alike.
2. **The cliff.** The cold lease made about twelve relays look faulty to each trustee, and those under the limit of 15 stayed suspended. Their stripes moved to substitutes and replicas, which then
   lagged and were skipped too: 30 skips a lease grew to 1,000. The fifth lease, with a limit of 24 requests in all, started the collapse, and the committed settings never recovered from it.
   The comparison of windows in that run is therefore void, as the [earlier one](bayer-groth-full-size.md#the-relay-alone) probably was.

## Changes

| Change | Reason |
| --- | --- |
| The holder releases chunks in order, with a fixed number awaiting receipts, and each relay has three requests waiting | Stripes advance together, and a slow connection delays one chunk instead of all later ones |
| The holder names the relays | All trustees agree, so leaving one out costs 2% of the others' links and no fallback |
| Suspensions expire, and a trustee skips a relay on its own only from the second fault | The cliff |
| The hedge delay also follows the replicas' stripes | A trustee without a stripe had no measure of the links, and one that was paused blamed every relay |
| Connections are opened before the close | The cold first lease |
| The next holder sends ahead of its lease, and takes most of the predecessor's proof directly | Acknowledgements, consensus and the proof's second hop leave the period |

**Not built.** A window near the bandwidth-delay product at the holder: it needs each flow to run at three times its usual rate, which neither BBR's estimate nor CUBIC's restart after idling allows.
Sending the whole output directly to the successor: the holder's link would carry two copies, and the log would fall two leases behind.

## At full size

**Question.** With these changes, what is the period, and which windows and congestion control are best? That needs the 48 machines of the target.

The run used `29dd15fd` with a patch that varied the windows by holder and logged every chunk; odd machines used CUBIC. All 48 machines were of AMD's family 25 with AVX-512, and need 1.3 (an audit)
to 1.5 times (a trustee) the CPU time of the family 26 machines of the [first run](bayer-groth-full-size.md). Four mixers and a replica lost 29 to 38% of their cores. **Close-to-tally was 340 s.** The tally and the receipts were not checked.

| The holder's window; requests to each relay | Seconds until 95% of the output had left the holder, ten leases each |
| --- | --- |
| 28; 3 | 3.7 to 5.0 |
| 40; 3 | 3.3 to 4.0 |
| 40; 2 | 3.1 to 4.0 |
| 60; 3 | 2.7 to 3.2 |

1. **The window was too small.** A receipt came about 300 ms after its chunk, because it queued behind that chunk's 45 copies. It is now sent first, and the window is 72.
2. **Starved machines ended the transfers,** up to 2.7 s after the others. Two of them were last in most leases, mostly too early to be skipped.
3. **Wrong guess:** that taking most of the proof directly saves its second hop. It took 1.4 to 1.8 s, as for everyone, because the part that came through the relays was as late as before.
   The successor now requests the last missing chunks of both blobs from the holder too (`ChunkRace`), which also bypasses a slow relay.
4. Forwarding took 245 ms from machines with BBR and 290 ms with CUBIC, and the slowest 2% took 0.8 and 1.0 s.
5. No trustee fell off the relay: each received 13.2 to 13.9 GB.

**Question.** What does the committed build achieve with default settings?

## The committed build: `746ec2be`

Two runs with default options, BBR, 10% revotes and no faults. **Close-to-tally was 249 s on family 26, where `bd707deb` took 296 s, and 343 s on family 25.** The goal of 180 s is missed.
Both tallies equalled the workload's, and all 40 shuffles were accepted. A cold audit of a running replica's 15.1 GB verified the second in 165 s, with 1,093 CPU seconds and 4.4 GiB. The
machines were given back before the receipts were all checked; on family 25 that ran at only 4,300 a second, with idle machines, for an unknown reason.

| | Family 26 | Family 25 |
| --- | --- | --- |
| Limits: the wire; the CPU | 107 s; 129 s | 108 s; 168 s |
| First output; seal; result, from the close | 5.0; 238.4; 248.8 s | 6.0; 326.7; 343.2 s |
| Resident: mixers; replicas | 5.5 to 5.7; 7.3 to 7.4 GiB | 5.5 to 5.8; 7.3 to 7.5 GiB |
| Received in the count, of 13.4 GB of shuffles | 13.3 to 13.8 GB | 13.3 to 13.8 GB |
| Trustees with over two shuffles unverified at the seal | 0 | 4, with 21 to 43% of their cores stolen |
| Error of the forecast after the fifth step | 9.5% | 1.0% |

The rest is about family 26.

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded | 3.4 | 4.1 | 7.4 |
| All 40 shuffles verified | 238.9 | 239.5 | 244.0 |
| Slices combined | 244.9 | 245.3 | 246.0 |
| Shard logged, 7 replicas | 246.8 | 247.2 | 247.2 |

| Duration in seconds | Half | 90% | Last |
| --- | --- | --- | --- |
| From one lease to the next | 5.8 | 7.7 | 9.5 |
| Computing an output: factors 1.6, decoding and re-encryption 3.4, encoding 0.3 | 5.5 | 6.9 | 8.1 |
| Proving | 4.1 | 4.9 | 5.5 |
| From the proof to the acknowledgements | 1.9 | | |
| Verifying | 1.8 | 3.8 | 14.1 |

| Median share of the cores | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Mbit/s in; out |
| --- | --- | --- | --- | --- | --- | --- |
| Cascade, 238 s: mixers | 45% | 10% | 0.1% | 2% | 41% | 447; 527 |
| Replicas | 48% | 13% | 0.4% | 2% | 37% | 457; 587 |
| Decryption, 10 s: mixers | 80% | 4% | 0.1% | 1% | 14% | 68; 81 |

The last trustees were last because of stolen cores (mixer 32: 27%), or because they had just proved.

**What each change gained.** Only decryption can be separated: 20 s became 10.4 s. The cascade went from 276 to 238 s through the relay's changes, the faster prover and the earlier
pausing of verification together. The race and the window of 72 gained nothing that could be seen on family 25, with 340 s before and 343 s after, on different machines.

**What stands between 249 s and 108 s.** Two chains of computation, each near 5.5 s a step, while 41% of the cores idle.

1. **From one output's hash to the next.** The factors derive from the input's hash, so one machine must compute factors, decode, re-encrypt and encode in series. The first mixer, whose link was idle, needed
   1.3 + 1.4 + 1.35 + 0.2 = 4.3 s. That alone gives 187 s with a perfect network.
2. **A proof, then the next output.** Proving (4.1 s), the proof's transfer (1.9 s), the next output's transfer (about 4 s) and its last re-encryptions take two steps.
3. Re-encryption reads its chunks in order, so one late chunk holds up all later ones. Replaying the traced run's arrival times, that cost 0.5 to 1.4 s in over a third of the steps.

**Wrong guess.** That a step takes on 8 vCPUs of these machines what it takes on 8 pinned cores of a large one (2.5 s for the proof). It takes 1.6 times as long, beside the relay and its tunnel.
The relay's changes were chosen for a period that the wire would bound.

**Not tried.** Decompression hints for the successor alone, which would take about 1.2 s from the first chain for 0.5 s of one link. Re-encrypting chunks in their order of arrival.
[Shorter exponents](prover-critical-path.md), which take a third from the proof but change the protocol. Suspending a relay that is always last but never late enough to be skipped.
