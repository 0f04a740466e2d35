# The main job at full size, with the Bayer-Groth proof

**Question that one machine cannot answer.** With the Bayer-Groth proof, how long do 4,000,000 ballots with 10% revotes take through 40 mixers and 7 replicas,
how large is the board, does it pass an audit, and where does the time go? One machine holds neither 47 trustees nor their links. The smallest cluster is one 8-core
machine for each trustee and one for the load: 48. Before it, nine small machines checked that the tools work with real host names.

## First run: `bd707deb`

The machines and links were those of [the version 3 run](full-size-run.md), with default options. Nothing was discarded. The tally was exact, all 40 shuffles were
accepted, and none of the 4,400,000 receipts was missing. The board had 15.03 GB. A cold audit on 8 cores and 8 GiB verified it in 137 s, with 824 CPU seconds and 4.0 GiB resident.

**Close-to-tally was 296 s, which is slower than the 277 s of the former proof.** The limits were 105 s on the wire and 115 s of CPU time on 8 cores.

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded, 47 trustees | 3.1 | 4.4 | 5.9 |
| All 40 shuffles verified, 47 trustees | 276.2 | 276.7 | 280.7 |
| Decryption share sent, 47 trustees | 285.3 | 287.1 | 291.7 |
| Shard combined, 7 replicas | 293.3 | 294.4 | 294.4 |

| Duration in seconds | Half | 90% | Last |
| --- | --- | --- | --- |
| From one shuffle to the next | 6.0 | 9.9 | 16.0 |
| Computing an output: factors 2.4, re-encryption 3.4, encoding 0.3 | 5.9 | 8.6 | 14.2 |
| Proving | 3.9 | 4.8 | 6.4 |
| Receiving an output | 3.8 | 4.7 | 10.8 |
| Verifying | 1.6 | 3.3 | 15.6 |

| Median share of the cores | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Mbit/s in; out |
| --- | --- | --- | --- | --- | --- | --- |
| Cascade, 276 s: mixers | 35% | 8% | 0.1% | 5% | 52% | 382; 404 |
| Replicas | 37% | 9% | 0.5% | 4% | 49% | 393; 431 |
| Decryption, 20 s: mixers | 38% | 2% | 0.1% | 1% | 60% | 0; 55 |
| Replicas | 74% | 9% | 0.3% | 3% | 15% | 405; 95 |

1. **The machines now wait.** One chain set the period: a mixer's factors, which depend on its input's hash, then its re-encryption and encoding, and then its successor's factors.
   The factors took 1.6 s undisturbed, and 2.5 to 3.3 s beside verification, whose threads were not preempted.
2. **The relay is the next bound.** An output took 3.2 to 4.4 s on a wire that needs 2.1, and then its proof 1.5 s on one that needs 0.6.
3. **Nobody fell behind.** Every trustee had verified at least 38 shuffles at the seal, and the median mixer received 13.2 GB, so almost no chunk twice.
4. **The last were last because their cores were stolen.** Mixer 16 lost 36% of them, and its step took 16 s. The relays of mixers 7 and 21 lagged once and stayed suspended, so replicas sent their stripes.
5. **Decryption runs in series:** 9 s for a share, then 7 s to combine on seven machines while 40 idle.
6. Every trustee had 12.7 to 13.1 GiB resident, because the heap grows to its cap of 12 GiB. Collections paused for up to 0.6 s.

**Wrong guess.** That halving each trustee's work would shorten the count. The former proof prepared its factors before the close.

## The relay alone

**Question.** Which request windows and chunk sizes fill the links of 47 trustees? Loopback has neither a rate nor a round trip, and the stripes depend on the trustee
count, so `RelayBenchmark` ran on 47 machines of 4 cores, two of them kept busy, with the same links and an uncommitted patch for the settings.

Seconds until the median trustee had the blob. Each figure is one lease, after the first two of a run.

| Requests to the holder; to a relay | Largest chunk | Output | Proof |
| --- | --- | --- | --- |
| 1; 1, as committed | 1 MiB | 3.3, 4.0, 4.4, 4.5 | 1.5 to 1.7 |
| 2; 1 | 1 MiB | 4.0, 4.3 | 1.7, 2.0 |
| 4; 1 | 1 MiB | 4.8, 5.5 | 1.7 |
| 1, 2 or 4; 2 | 1 MiB | 4.4 to 4.7 | 1.5 to 1.7 |
| 2; 1 and 4; 2, over HTTP/2 | 1 MiB | 5.4, 4.2 | 1.8, 1.7 |
| 1, 2 or 4; 1 or 2 | 512 KiB | 3.4 to 4.8 | 1.4 to 2.0 |
| 1 to 8; 1 or 2, once over HTTP/2 | 256 KiB | 3.7 to 5.8 | 1.3 to 2.7 |

**Wrong guess.** That one request at a time starves the link. No setting beat the committed one by more than its own spread, and larger windows made trustees skip
more relays, so nothing changed. Untested: whether the tunnel's CPU time bounded these 4-core machines, and sending a proof during the next output.

## Second run: `298ebc85`, on AVX2

**Question.** Does the period fall to the relay's bound once the masks leave the chain and verification pauses for a mixer's own work? The 48 machines turned
out to have only AVX2, so they answer another open question instead: do trustees with the minimum machine's processor keep up with a full-size cascade?

The processors were AMD EPYC of family 25, and everything else was as in the first run. The tally was exact, all 40 shuffles were accepted, no receipt was missing, and a
cold audit verified the 15.03 GB in 289 s, with 2,030 CPU seconds and 4.2 GiB resident. **Close-to-tally was 467 s, against a limit of 291 s of CPU time.**
What the changes since the first run gain on AVX-512 is therefore **not measured**.

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded | 5.2 | 6.1 | 14.8 |
| All 40 shuffles verified | 402 | 406 | 451 |
| Decryption share sent, 46 trustees | 425 | 430 | 463 |
| Shard combined | 444 | 465 | 465 |

| Duration in seconds | Half | 90% | Last |
| --- | --- | --- | --- |
| From one shuffle to the next | 9.4 | 13.2 | 22.0 |
| Computing an output: factors 2.7, re-encryption 5.5, encoding 0.3 | 8.7 | 12.2 | 20.1 |
| Proving | 9.7 | 11.0 | 12.7 |
| Verifying | 4.2 | 8.1 | 45.1 |
| A decryption share | 23.1 | 28.4 | 61.2 |
| Combining | 18.3 | 38.9 | 38.9 |

| Median share of the cores | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Mbit/s in; out |
| --- | --- | --- | --- | --- | --- | --- |
| Cascade, 402 s: mixers | 63% | 7% | 0.1% | 2% | 27% | 268; 279 |
| Replicas | 73% | 8% | 0.1% | 3% | 12% | 270; 324 |
| Decryption, 65 s: mixers | 36% | 1% | 0% | 0% | 63% | 10; 25 |
| Replicas | 79% | 6% | 0.1% | 1% | 13% | 146; 104 |

1. **The same work took 2.5 times the CPU time.** Two mixers share an output and a proof, 18.4 s, and that set the period. The relay took what it took before.
2. Two trustees were more than two steps behind at the seal: mixer 17 by eight, with 25% of its cores stolen, and replica 6 by three, with 11%. Neither fell off the relay.
3. **The slowest replica ended the count.** Replica 6 sent its share 61 s after the seal and combined its shard last, 20 s after the median one.
4. The longest lease, mixer 17's, took 22 s of its allowance of 90 s. That does not yet measure the minimum machine, whose link is four times slower.
5. The cast p99, over the whole run with 18,000 ballots a second, was 1,064 ms, after 465 ms in the first run.
