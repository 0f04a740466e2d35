# An audit in ten minutes

## Merging the multiplications

**Problem.** Ten minutes on 8 cores are 1,200 µs a ballot. Verified one by one, 47 commitments and 40 shuffles take
11.5 µs each on Zen 5, which is 1,000 µs before any ballot is checked.

**Change** (commit d3d0984). An audit needs no verdict for each proof, so `BatchVerifier` adds the equations that share
points. For a trustee with a shuffle, 5 full and 5 short multiplications become 4 full and 1 short. A list's
multiplication is deferred until the next challenge is being hashed, which is sequential. If the sum fails, every proof
is checked singly, which names the equation and more than doubles the time.

The weights were secret random scalars at first, and are now hashed: see [batching-weights.md](batching-weights.md).

**Gain.** Two audits of each version ran at once, on 8 AVX2 vCPUs each, over one archive of 4,000,000 ballots and 40
mixers. The 700 s timeout, chosen for AVX-512, stopped all four. Of 82,405 chunks, the old version had read 61,991 and
63,825 at 699 s, and the new one 78,511 and 78,519 at 690 and 693 s: about 1.26 times the rate. Merging and deferral were
not timed apart.

**The step cost does not gain.** Within one proof no point repeats, and a replica needs a verdict for each proof.
In a profile of `benchmark --ballots 1000000` on 8 Zen 5 vCPUs, the vector field kernels have 56% of the samples,
`Objects.checkIndex` 10%, arithmetic on single residues 12% and SHA-256 5%. The distance to the goal is therefore in the
arithmetic. The benchmark's `precompute` (23-34 µs) also exceeds the 18 µs that a commitment and its factors
take later in a long process; it alone derives the generators and tables, on a growing heap.

## Idle cores

**Profile.** A thread sampled the main thread's stack and the process's CPU time every 10 ms, on 8 Zen 5 vCPUs with a cold page
cache. Idle time is wall time minus an eighth of the CPU time. With 4,000,000 ballots, 10 commitments and 3 shuffles, 27.6 of
121 s were idle:

| Where | Idle |
| --- | --- |
| Decoding: serial reads, fresh arrays, and a barrier after each batch | about 11 s |
| Applying the log, which is sequential | about 7 s |
| Waiting for a commitment's challenge, one SHA-256 over 648 MB | 3.8 s |
| Multi-scalar multiplications and the scalar passes around them | 2 s |

**Options.**

| Option | Outcome |
| --- | --- |
| Defer a commitment's multiplication until the next challenge is being hashed | Kept. With 22 commitments, that wait fell from 2.8-4.0 s to at most 0.7 s |
| One task for each chunk, which reads and decodes it | Written, not timed, and dropped: on a trustee, workers would block on the network. `decodeBatches` reads the next batch in the calling thread instead |
| Decode the next trustee's proof during this one's multiplications | Not built. It needs another 1 GB, and the heap of 5.6 GiB holds an estimated 4.2 GB and already needs up to 3 full collections |
| Verify the next ballots while the previous ones are applied | Not built. It could gain 7 s once, about 1% |

**Result.** All audits verified their election. The new versions include faster arithmetic, and the gains were not timed apart.

| Machine and archive | Before | d55ff34 | ac8ed43, with 52-bit limbs |
| --- | --- | --- | --- |
| Zen 5, 15 mixers; the first two columns alternately | 281, 274 s | 224, 248 s | 228, 222, 243 s |
| The idle part of those | 46, 43 s | 38, 45 s | 45, 42, 55 s |
| AVX2, 40 mixers, all four audits at once on 32 vCPUs | 843, 856 s | 776, 816 s | not run |
| AVX2, 40 mixers, alone on 8 of the 32 vCPUs | not run | 567 s, 93% busy | not run |

Two guesses were wrong. Idle time was expected to fall, and did not: the gain is CPU time. At ac8ed43, 7 s are still idle in
decoding proof records, 6 s wait for reads, 4 s are in the chain equation, and decoding now outruns the hash of a shuffle's
statement, which leaves 5 to 7 s. Removing all idle time would gain a fifth on Zen 5 and 7% on AVX2. Also, audits side by side were
taken to measure 8 cores each. The same audit needed 4,228 s of CPU time alone and 5,692 to 6,003 s beside three others,
probably because vCPUs share cores and caches.

## Following and resuming

A batch proves nothing until it ends. So the state file holds only finished
batches. Ending one costs three more full multiplications (the generators and the last list), an estimated third of a trustee's
work; batches of 8 trustees therefore add about 4%, and an interruption loses at most one batch. Without a state file there is
one batch. A follower verifies whatever was decided since its last pass, so its batches grow when it lags.

The election state is not stored. Resuming replays the log without its cryptography, which needs no second format and no trust
in a large file.
