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
