# Proofs, secrets, state and arithmetic against their sources

**Problem.** The speed work after `13a0cb1` added announced seeds, deferred sums, resumed audits and new field kernels. Each
could have cost a check, and tests by a change's author share that author's assumptions. So a model that wrote none of the
code compared it with its sources.

**Sources opened.** The project's design (trust model, election, cascade, proofs), its description of Verificatum 3.1.0's
format, its list of known failures, [trust-model.md](trust-model.md), and the specification's pages on proofs, ballots, the
ceremony and registrars. Verificatum's own source and the papers were not opened, and `vmnv` was not run;
`VerificatumVectorsTest` was.

**Read.** All main code of `math` (with the generator), `crypto`, `election` and `trustee`; the replica's duties and
uploads; the audit; the relay's announcements; the registrar's codes, reissue and letters; backups; the TypeScript
verifier's proofs and state; the page's ballot code. Last commit read: `55ac083`.

| Compared | Result |
| --- | --- |
| `rho`, byte trees, PRG, oracle, generators, bit lengths, the 4 PoSC and 3 CCPoS equations, the keep list | Equal on the single, streaming, deferred and batched paths, and in TypeScript |
| Schnorr, Chaum-Pedersen, deals, complaints, roll parts, reissues, decryption and aggregate shares | Each challenge and weight hashes its whole statement; each nonce hashes the secret and that statement |
| What leaves a trustee | The output, the announced seed and the reply follow the certified lease and the fsynced binding. Early work stays in memory |
| Ceremony, ballots, leases, grace, seal, results | As designed, apart from the journaled changes |

## Faults

| Fault | Shown by | Fix |
| --- | --- | --- |
| A replica stores a decided block and then verifies it. After a crash or a failed check in between, its restart replayed the block without signatures or proofs. So it could decrypt without having verified every ballot itself, and a restart cleared the failure. An invalid decided block takes more than f Byzantine replicas | `LedgerTest`: the restart accepted a block that had just failed | A restart verifies the stored blocks after its stored checkpoint, at most one batch of 128. Without that limit, a salvaged database, which has no checkpoint, would be verified again block by block |
| A larger minimum range left the test of bulk secrets with one range. A wrong keystream offset repeats nonces and factors, which leaks the permutation, while every proof still verifies. The code was right | The offset replaced by 0 passed `ShuffleSecretsTest` and `SecretSeedTest` | The test compares 300,001 scalars with one sequential keystream, and fails on that mutation |
| No test pinned the derivation of the shuffle's secrets. A release that changed the factors but kept the nonces would reveal the permutation of a mixer that upgrades between two attempts | | `ShuffleSecretsTest` pins today's responses. It is a regression value, not an independent one |
| The kernels' bounds rested on comments and random tests. A mixer chooses its points, and so the limbs and rounding errors; an overflow in one layout would split the replicas' verdicts by processor. The squaring's fallback also passes a loose factor, which the stated contract excludes. The code was right | | The proof and the test below |

## The kernels

`math/prove_kernel_bounds.py` executes the generated source symbolically, and `./test` runs it. For all operands within
`LimbLayout`'s bounds, it shows that each result is tight and congruent to the expected value. It covers the 6 arithmetic
kernels and the squaring's fallback, in both layouts, with the FMA instruction and with its emulation: 28 of 28 cases.
It proves no product once the limb bounds are doubled (floating) or quadrupled (integer), and 26 cases fail after one limb
of p is altered in each layout's source.

It does not cover the conversions between limbs and words, `Residue`, or the JIT compiler. The first two were checked by
reading. `KernelOperandsTest` runs all three, after compiling the vector kernels, on curve points and scalars whose limbs are
extreme in each radix, against Bouncy Castle and `BigInteger`.

| Run once, on one Zen 5 | Configurations | Result |
| --- | --- | --- |
| That test and the array, encoding and MSM tests | AVX-512 and AVX2 vector kernels; both scalar layouts, with and without FMA | 84 of 84 in each of the 6 |
| Commitment of 30,011, shuffle of 25,013 ciphertexts with 8 distinct values including the identity, both verified; a share of 3,000 | Scalar and vector kernels of both layouts, on 1, 2, 3 and 7 threads | Identical bytes in all 4 |

## Suspicions that proved wrong

| Suspicion | Why not |
| --- | --- |
| A holder announces a convenient seed | Sums are keyed by the seed, and the verifier asks for those of the seed that it hashed itself |
| Errors of two deferred shuffles cancel | Each deferral has a fresh secret weight, drawn after its proof is logged |
| A verdict or a decryption uses a deferred shuffle | `checkShuffle` resolves the deferral first, and both go through it |
| An announced list displaces the real one in the cache | The key is the blob id, which fixes the content |
| A blob logged with false dimensions is unreadable, and so never gets a verdict | Acknowledgements sign the dimensions |
| An audit resumes on another log, or takes a cache from the archive | The state file pins the verified root, and audits use no point cache |
| A forged log in a backup makes a replica decrypt | Its trustee sees only checkpoints certified since the start |
| A reissue repeats a code | The code depends on the replaced key, and no key may return |

## Differences that remain

- The batched and deferred paths and the TypeScript verifier used secret random weights, where the design says hashed ones.
  All are hashed now, and only the deferred path also hashes a secret salt. A shuffle's nonces still enter a variable-time
  MSM. [batching-weights.md](batching-weights.md) has both arguments.
- A backup and an adopted disk are trusted like the node's own disk: their checksums are not keyed.
- Entries bound the election id but not the log's first entry, so a second board under the same manifest accepted trustees'
  entries from the first. [log-binding.md](log-binding.md) has the fix, and why a rerun still needs a new manifest.
