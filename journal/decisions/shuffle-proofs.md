# Arranging the shuffle and decryption proofs

**Problem.** Verificatum's format fixes the equations and the hash inputs. What remains is when each piece of work is
done, how often a point is decompressed, and how much is in memory: one decoded list of 4,000,000 points is 256 MB, and
an election has more than 150 of them.

**Options.** These were compared by counting operations and bytes. Only the chosen ones were built, so none has a
measured gain of its own.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Hashing 486 bytes a ballot, sequentially | Stream the trees into a copyable SHA-256 state on another thread; hash `G, h` once and `u` before the step, which leaves 324 bytes | Building the tree: 1.9 GB a step |
| Order of an output blob | All first points, then all second points, which is the order of hashing | One ciphertext a record: half of the hash waits for the last chunk |
| The chain `B`, `B'` | Draw the logarithms directly: 4 fixed-base multiplications and no recurrence | The definition: 2 variable-base multiplications, one of them sequential |
| `A'` of the CCPoS | Sums by segments of 524,288 before close, and at most one partial segment afterwards | Subtracting the unused tail: half of the roll at 50% turnout |
| Weights of the chain equations | Hashed from the proof, so that a verdict is a function of the bytes | Local randomness, which saves 76 hashed bytes an entry |
| Merging a step's three equations | Not merged: their points differ, so no term disappears | |
| 47 commitments, 12 GB | Checksummed files of affine points; only hash states stay in memory | Memory, or decompression after close |
| 30 decryption shares | One pass by segments verifies and combines; the proof states the share's hash, so the weights are known in advance | Verifying first: 30 more decompressions a ballot, or 7.7 GB |
| Lagrange coefficients | Integers over a common denominator; divide once for each distinct plaintext | Dividing every plaintext: one more scalar multiplication a ballot |

**Measured** with `benchmark --ballots 1000000`, in CPU microseconds a ballot, once each, on 2 AMD EPYC vCPUs with
AVX-512 that other work overloaded (load average 6 to 31). The runs also differ in thread count and heap, and the first
ran under the profiler.

| Run | `precompute` | `verify_commitment` | `shuffle` | `verify_shuffle` | Step cost | In `openssl speed ecdhp256` operations | `decryption_share` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Warm-up by small runs only | 36.2 | 19.2 | 9.4 | 24.1 | 88.9 | 1.42 | 21.3 |
| Waiting for the vector kernels too | 25.4 | 12.4 | 5.2 | 13.9 | 56.9 | 1.04 | 20.3 |

`precompute` includes the derivation of the generators. In the profile of the first run, curve arithmetic and
decompression took 92% of the samples; hashing, encoding for the hash and drawing scalars took 4%.

**Wrong guess.** Three small runs were meant to be enough warm-up. The profile put 38% of the samples in the kernels'
dispatch method, so a kernel probably ran on a slow path; the cause is not confirmed. The benchmark now waits for the vector
kernels and reports whether it has them.

A node that needs no verdict for each step merges consecutive steps: see [audit.md](audit.md).

**Outside check.** Verificatum 3.1.0's `vmnv` accepted all 40 exported shuffles of a demo with 40 mixers and 300 voters, and
reported a failed proof after two bytes of one reply were changed.
