# The fastest possible step

**Problem.** The goal of 180 s rested on a roofline that was added up from single kernels: 6.7 µs a ballot and 3.4 s a step.

**Question that one machine cannot answer.** How long is a step for a trustee that never waits for a lease or a verdict, while its own
link carries 392 MB each way? One pair of machines answers it; three pairs show the spread.

**Method.** A prototype of the merged verifier, on the jars of `bfa015f`, verifies real shuffles of 4,000,000 ballots. It decodes one step while it
multiplies the previous one, merges batches of steps under secret weights, and first requires that a false reply fails. Meanwhile it exchanges and
hashes each step's byte count with one peer, on 8 TLS connections. Six shared VMs had 8 Zen 5 vCPUs, 1 Gbit/s and 40 ms round trips, tunnelled
with an MTU of 60,000 bytes. Each ran 24 steps in each mode; the pairs used different orders. It has no disk, consensus or shuffle of its own.

| Steps in a batch | Seconds a step: median (range) | Process CPU, µs a ballot: median (range) |
| --- | --- | --- |
| 1, the shipped check | 5.2 (4.8-5.9) | 8.5 (7.9-9.5) |
| 2 | 5.6 (4.6-7.2) | 7.3 (6.5-8.7) |
| 4 | 4.9 (4.2-7.9) | 6.8 (6.2-8.4) |
| 8 | 4.8 (4.1-7.8) | 6.4 (5.4-8.2) |
| 8, without traffic | 3.5 (2.5-4.2) | 6.3 (4.9-7.4) |

A decryption share without its proof took 5.5 to 7.8 s. Plain TCP in both directions, with no other work, reached 664 to 953 Mbit/s from one peer
and 901 to 1,176 from five. It kept 0.5 to 2.3 cores busy, typically 1.4, stolen time included.

**Findings.** The CPU estimate holds. Merging by itself saves a quarter of the CPU time, and batches of 4 get most of that. With today's
kernels, 40 steps take 162 s on the best of these machines and 190 s on the median one, before about 20 s for the start and the decryption.
A better schedule alone therefore cannot reach 180 s here.

**Wrong guess.** That the network costs only its TLS and hashing. Four runs of 6.3 s or more, on two machines, left cores idle and
were probably starved by the single peer; that was not profiled. The relay has 46 peers.
