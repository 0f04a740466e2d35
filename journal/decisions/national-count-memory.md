# The count's memory at the national size

**Problem.** A trustee may have 1 GiB and 1,000 bytes a voter resident: 4.73 GiB at 4,000,000 voters, where a mixer had 5.7 GiB and a replica 7.4.
The estimate for a roll of 50,000,000 was 55 and 72 GiB of heap, and a machine of 64 GiB gives 44.8 by default.

## What is live

Bytes for each ballot, by the data structures.

| | Before | Now |
| --- | --- | --- |
| The state | 200 | 152, and 21 more on a replica; 70 on a mixer after the close |
| Relayed chunks of three leases | 252 | The holder's own 84, and what is not yet on disk or was stored within a hedge delay |
| Decoded lists: two on a mixer, three on a replica | 256; 384 | The same |
| The prover: output 128, permutation and its inverse 8, factors 32, `c` 16, `b` 32, `P` 32 | 248 | The same |
| Decrypting, for each ballot of a shard: plaintexts twice 128, the check 224, the share's proof 160, each aggregate 96 | Over 600 | Compressed plaintexts 66, and segments |

With one replica the shard is the whole list, so decryption would have been the peak.

## Measurements

`full_size_host.py` on loopback with one replica, no revotes and `-XX:MaxRAM=32g`. All processes shared 4 busy vCPUs. One run each, so the changes were measured only as the rows group them.
"Live" is the largest occupancy after a remark, in MiB. With two or three mixers no trustee was many steps behind, and no replica shuffled.

| Run | Mixers: live; heap; resident | Replica: live; heap; resident |
| --- | --- | --- |
| 2,000,000 voters, 3 mixers: chunks released, decryption in segments, the old state, 850 bytes a voter | 1,600; 2,252; 2.66 GiB | 1,774; grew from 2,232 to 2,696; 3.27 GiB |
| 4,000,000 voters, 2 mixers: the smaller state, 750 bytes a voter | 2,376; 3,484; 3.92 GiB | 2,845; grew from 3,900 to 4,888; 5.42 GiB |
| The same with the replica's two G1 options below | 2,322; 3,500; 3.91 GiB | 2,713; 3,964; **4.53 GiB** |

The replica's live data fitted in the second run. G1 enlarged the heap by 764 MiB during casting for the time spent collecting, whose threshold falls with the distance
to the limit; `G1ExpandByPercentOfAvailable=0` ends that. It then marked only three times in the count, because casting had taught the adaptive threshold a low allocation rate.
A released list is reclaimed only by marking, since dead objects in the old generation still refer to its arrays. The threshold is now fixed. Pauses were 31 s in all in both runs.

`ProverBenchmark 40000000 1 1` shuffled, proved, verified and decrypted 40,000,000 ballots with `-Xmx28g` and no full collection. Its pauses were 3.2 s in all, and at most 58 ms.

The run of 40,000,000 ballots on a roll of 50,000,000 had one replica, one mixer and `-Xmx40g`, and preceded the two G1 options. Its count had no full collection.
Live data was at most 20,164 MiB on the mixer and 19,549 on the replica. One step leaves out the mixer's second list and the replica's third, of 4,900 MiB each.
During casting the replica promoted about 40 MiB of garbage at each young collection, and marked every 200 s.

**Missed.** Below about 3,000,000 voters a replica exceeds the formula (calculated): its young generation of 768 MiB and 0.65 GiB outside the heap are already more than the constant.
A replica that must shuffle needs about 810 bytes a voter (calculated), so its heap grows beyond the estimate, within the default limit.

## Not built

| Option | Why not |
| --- | --- |
| Decoded lists on disk | 512 MB of writes at every step of 4,000,000 ballots, on the path to a verdict. The goal is met without it |
| No decoded list: decode when the next proof is multiplied | An output's encoding would be judged one step later, and the last list would be decoded after its proof instead of during its arrival |
| Deriving the factors again for `rho` | 32 bytes a ballot for a second derivation on the proof's critical path |
| Allocating a list's segments at once | Nothing is collected between them, so the heap would grow while the previous list is still garbage |

Stored chunks are read on their own threads. The first version used those of the writes, where every read of a lagging verifier would have waited behind a replica's queue of `fsync`s.

## Sizes

The index and byte arithmetic of `math`, `crypto`, `trustee` and the blobs was read for 2^26 ballots. A list then has 8,192 of 30,000 chunks, and its descriptor 262 kB of 1 MiB.
Upload quotas count blobs, turns and allowances follow the roll, and slices have at most 2^19 ballots. Three things broke:

- `preflight` ran with the 12 GiB limit of other commands, and so failed the memory check of a node that has no such limit.
- A slice request timed out after 50 s, although its answer can wait for a peer's verification and whole share. That timeout now follows the roll.
- The size limit of a downloaded roll overflowed above 65,075,000 voters.
