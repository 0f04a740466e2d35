# Hashed batching weights, and what branches on secrets

**Problem.** The design requires batching weights that are hashed from the whole statement, and the same verdict at every
honest node. The [source review](source-review-proofs.md) found secret random weights in the audit's `BatchVerifier`, the
trustees' `DeferredSums` and the TypeScript verifier. Ballots, roll parts, decryption shares and `posc.chain` were already
hashed in Java. Nothing below was timed; costs are operation counts.

## The audit's batch

The batch checks `sum w_i·E_i = O`, where `E_i` is the error of proof `i`. It streams the proofs, so it needs `w_i` before it
reads proof `i + 1`.

| Option | Result |
| --- | --- |
| `w_i` from the challenge `v` | Unsound. `k_A` follows `v`, so two provers add `w_2` and `-w_1` to theirs |
| `w_i` from all of proof `i` alone | Unsound. Each prover varies `k_A` and lists the values `w_i·E_i`, known multiples of `G`. Wagner's algorithm finds a zero sum over `2^a` lists of `2^(256 / (a + 1))` values: `2^37` for 64 of the 87 proofs |
| All weights from the log's root | Sound, but only while every caller passes a root that covers what it adds |
| **`w_i` from a hash chain over proofs 1 to `i`** | Chosen: `WeightChain` |

Let `j` be the last false proof. The hash input of `w_j` determines `E_1 … E_j` and `w_1 … w_(j-1)`, and later proofs add
nothing. The group has prime order, so at most one value of `w_j` gives a zero sum, and it is fixed before the hash is
queried. A query therefore succeeds with probability at most `2^-255` (256 bits reduced mod `q`), however adaptive the
provers are. Changing an earlier proof changes all later weights, which leaves Wagner's algorithm no independent lists.

No list is hashed again. `v` covers the statement and the proof's commitment, the seed of the `posc.chain` weights covers a
PoSC's `k_B` and `k_E`, and the blob id covers a shuffle's reply, since every chunk is checked against it. The chain costs
a few short hashes for each proof.

## Deferred sums

A slow trustee adds the unchecked sums of shuffle 1, with weight `w`, to the multiplications of shuffle 2. It then checks
`E_2 + w·E_1` for the opening and `E_2 - v_2·w·E_1` for the lists. It starts those multiplications when the seed and the
reply of shuffle 2 are announced, before that shuffle's entry fixes `k_A` and `k_B`.

| Option | Result |
| --- | --- |
| `w` from the chain up to shuffle 1 | Unsound. Prover 2 knows `w·E_1`, and absorbs any error of the opening in its `A'` |
| Also hash the seed and the reply of shuffle 2 | Prover 2 still cancels an error in `k_A` or `k_B` with its own. A deferring node then accepts two proofs that other nodes reject |
| Also hash the entry of shuffle 2 | Sound, but 3 of a step's 6 multiplications wait for the log instead of overlapping the transfer, on the nodes that are already behind |
| Scale the sums of shuffle 2 by a later weight | Impossible: one multiplication has already merged them with those of shuffle 1 |
| **The second option, and a secret salt** | Chosen |

The salt is drawn after shuffle 1 is logged and stays in memory. The weight is then unpredictable, and two honest nodes
differ with probability at most `2^-255`. The hashed values do not replace the salt:
`DeferredSumsTest#errorsThatCancelUnderOneSaltFailUnderAnother` gives prover 2 the weight, and its forgery passes under that salt
and fails under another. The weight enters a variable-time MSM, like the nonces below. To exploit a leak of it, an
adversary would first need a false shuffle that 3 replicas have accepted, because only accepted shuffles are deferred.

## The TypeScript verifier

It holds a whole batch in memory, so `deriveWeights` hashes the scalars and points of the equations themselves, and no
caller can omit one. That is about 1 KB of hexadecimal text for each ballot, beside 5 point decompressions. The first version
wrote byte trees, with 44 calls into the hash function for each ballot; text needs 4. A single equation, such as a
shuffle's, gets the weight 1 and is now checked exactly.

## Secrets in variable-time code

Every caller of the MSM, of `FixedBaseTable` and of the `VariableTime` methods was checked, with the arithmetic below them.
Ed25519, HMAC and AES are the libraries' and were not read.

| Secret | Passes through | Finding |
| --- | --- | --- |
| Seeds | HMAC, AES; `HexFormat` for an unencrypted key file | No branch in our code |
| Key shares, ceremony secrets, Schnorr and Chaum-Pedersen nonces, a voter's key | Scalar arithmetic, `Point.multiply`, `multiplyGenerator`, `PointArray.multiply` | Masked selection; a branch only in cases of negligible probability |
| A registrar's key parts | `FixedBaseTable` | Table indexes |
| A typed voter code | `TypedCode.normalize` | **Fixed:** `indexOf` stopped at the symbol's value. The library's case mapping and separator removal remain |
| The permutation | Array indexes, `BitSet.set` | **Fixed:** `BitSet.set` branched on each new maximum, in the keep list and in `scatter` |
| Commitment randomness, chain values, re-encryption factors | `FixedBaseTable` | Table indexes |
| The nonces `epsilon` of both shuffle proofs | MSM, for `A'` and `B'` | Branches and addresses |
| A voter's answers | `AnswerCodec.encode` | The number of counters tried, on the voter's device |

No test can show the absence of a branch; the two fixes rest on reading, and existing tests cover their results.

The nonces matter: `k_E,i = epsilon_i + v·e_pi(i)` is public, so about `log2 N` bits of one nonce identify `pi(i)`. Code that
watches the bucket accesses of the MSM thus learns the permutation, as it would from the permutation's own memory accesses.
The design excludes that observer.

A remote observer gets the duration of a whole proof. The arithmetic depends on the nonces through the bucket sizes,
which do not show which term went to which bucket. One nonce takes about 30 additions for `B'`, an estimated 3 µs, in a proof of
seconds on several threads, and the other nonces are noise. There is one sample for each attempt or restart. The points are the
generators and the trustee's own re-encrypted output, so nobody can arrange equal points to amplify a digit. With very few
ballots an observer could enumerate the permutations and compare predicted times, but would have to predict a JVM's
running time to microseconds from those few samples.

A constant-time MSM needs a table of multiples for each point, about 70 additions a term instead of 16, on the critical
path of every step. It would not hide the permutation's memory accesses, so the MSM stays.
