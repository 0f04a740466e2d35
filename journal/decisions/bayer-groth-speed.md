# The speed of the Bayer-Groth proof

All figures are from pinned vCPUs of one AMD EPYC machine (AVX-512) whose other vCPUs were overloaded with builds and tests. The same code varied
by 20%, and at times by 50%. "µs" is CPU time for each ballot.

## Both proofs, alternately

`mixvote benchmark --ballots 4000000 --shuffle-proof NAME` on 4 vCPUs, in µs, before the changes below.

| Proof | `precompute` | `verify_commitment` | `shuffle` | `verify_shuffle` | Step |
| --- | --- | --- | --- | --- | --- |
| Terelius-Wikström | 11.8, 11.2, 10.6 | 6.0, 6.0, 6.9 | 2.2, 2.3, 2.3 | 6.7, 5.8, 6.7 | 26.6, 25.4, 26.5 |
| Bayer-Groth, one round | 2.3, 2.2, 2.8 | 0 | 6.3, 6.8, 7.3 | 4.2, 4.6, 5.2 | 12.8, 13.6, 15.2 |

On 8 vCPUs the steps were 25.9, 26.7 and 27.6 against 15.7, 15.8 and 14.4; other processes used four of those, so their wall times say nothing.
The new proof halves a step, but its mixer does three times the work after the close, and its preparation cannot precede the input's id.

One step of 40,000,000 ballots was proved and verified once, with a heap limit of 17 GB: 35 s to prepare, 36 s to shuffle, 39 s to prove and
65 s to verify. A proof's writer and reader passed 2,281,716,544 bytes (2^26 ballots, no round); no whole step of that size has run.

## Where the time goes

| Phase, 4,000,000 ballots | µs |
| --- | --- |
| Permutation and encrypted factors; commitments to the masks | 1.5; 0.7 |
| Decoding and re-encrypting; encoding and hashing | 1.8; 0.2 |
| Proving: block sums 2.0, the round 1.8, `cB` and `cP` 1.9, the zero argument 0.5, the rest 0.2 (shares of samples) | 6.4 |
| One more step of a run: the proof's checks 0.1, decoding 1.7, the list's sum 1.8 | 3.6 |

Of all samples, field kernels have 60% and cache misses on points 15%. An addition of a long sum costs about 50 ns here.

## Attempts at full size

| Change, by itself | Result | Kept |
| --- | --- | --- |
| A gather copies two words of 256 elements first | 35 ns an element instead of 49; about 1% of a step | yes |
| The masks' commitments follow the start of the shuffle | 0.7 µs leave the path to the output; the total is unchanged | yes |
| The election key's table is kept | Not measurable; it is about 1,000,000 additions | yes |
| A worker waits 2 ms after a foreground task before it takes a background task | Shuffle with the input at hand: 3.1 s instead of 3.3, within the noise | with the next |
| Block sums one block at a time | 4.1 and 4.2 s, against 4.2 and 3.7 | with the last |
| Both | 2.7 and 2.7 s; 1.8 s without any background work. Proving takes over the displaced 1.5 s | yes |
| Sums of 250,000, 500,000, 2,000,000 and 4,000,000 terms | 1.95, 1.75, 1.58 and 1.62 µs, against 1.66 for 1,000,000 | no: 5% for twice the memory |
| Square roots: 64 squarings in registers, of one vector; of two | 0.99 to 1.10; 0.95 to 0.96 of the time | no: 2% of verification |
| Squaring two vectors at once through memory; the carries in a loop of their own | 1.04 to 1.10; 1.02 to 1.09 | no |
| Loading both points of a ciphertext from adjacent cache lines | 10.2 ns a line against 9.9 | no |

**Wrong guesses.** That low priority makes background work free. The pool does not preempt, and decoding has a barrier every few
milliseconds, at which each worker took a task of 30 to 400 ms. That a squaring is bound by latency: two independent chains gained 5%. And that
misses are bound by address translation, which adjacent lines would share.

**What stands in the way.** A random cache line costs 10 ns, and Java has no prefetch instruction to hide that behind arithmetic. The squaring
takes 2.3 ns against about 1.7 at the vector units' limit. So neither half of verification can gain over a third from local changes. Only hints avoid square roots.

Karatsuba's method over the zero argument's rows [came later](prover-critical-path.md).

## Small elections

A first proof of 2,000 ballots took 1.5 s of CPU time in a cold JVM, and each trustee 0.6 s to verify it. `demo --voters 10000` on 4 vCPUs closed in
16.4 s, against 12.1 s with release 0.2.0+3.

| Change | Result at 2,000 ballots, on compiled code |
| --- | --- |
| The verifier combines coefficients, and multiplies once instead of 160 times | Checking a proof: 30 to 40 ms instead of 50 to 60 |
| A table of generators for short rows too, and `cZ` in one batch | Masks and proof: 100 ms instead of 210 to 250 |
| Trustees compile all vector kernels before the close, from 8,192 voters | The demo's cascade: 5.7 and 6.1 s instead of about 7; the release has 4.2 to 5.2 |

Commitments used to warm the kernels up. Compiling them all at once showed an older fault: without C1's call counts, which a short rehearsal
switched off, C2 left some kernel boxing in 7 of 8 processes. With the counts it did so in none of 16.

**Still slower.** With everything above, single demos on 4 vCPUs closed in 16.8 and 17.6 s against the release's 10.8 at 10,000 voters, and in 77 s
against 54 at 100,000. There the cascades were equal (28 and 30 s) and decryption took 13 against 10 s. The remaining 36 against 14 s lie before
the first shuffle or after the last tally step, and were not profiled.
