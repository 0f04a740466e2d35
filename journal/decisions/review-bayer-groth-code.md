# Reading the Bayer-Groth code beside its specification

A model that wrote none of this code read it at `a1ba6875`. **This is no independent audit.**

**Result.** It found no fault of soundness or privacy. Six of 83 mutations showed checks that the selected tests did not need; each now has a test.

## What was read

| Subject | Finding |
| --- | --- |
| Sections 2 to 6 of `shuffle.md`, against `crypto.bayergroth` and `web/src/verifier` | Both verifiers enforce all eight equations and the three encodings. The TypeScript verifier merges nothing |
| The transcript | The statement binds the election, author, key, dimensions and both list ids. Every field before the last challenge is absorbed. The later responses enter the weights through the proof's blob id |
| Edge sizes and padding | The verifiers define the padding, and `product` includes it. Tests cover 1, 2 and 3 ballots, and blocks that are all padding |
| Section 7, against the prover | Each mask has a purpose of its own, and rounds number theirs. The factors hash the permutation. `StepProver` proves once, even after a cancellation |
| Merged runs | Trustees start from a secret link, audits from zeros. A failed run blames nobody, and a lost or late successor closes the run before it |
| Speculation and sending ahead | A job is keyed by its input's id, and gets only a list with that id. The relay, the spool, the blob store and the board's reader each check chunks against the descriptor |
| Re-encryption in arrival order | Each batch is added once, and a segment is summed only when its count is complete. After a failure the shuffler is unusable |
| Recomputation and `export own-shuffle` | Nothing leaves unless it has the logged id |
| Sliced decryption | An early share is keyed by its list's id. It is served only after `bindSealedList`, and every answer checks the phase again |
| Disks and logs | 709 files of a finished election with 11 ballots, its nodes' logs included, were searched for one mixer's permutation and factors, and for the seeds and key shares of that mixer and a replica: raw, in hexadecimal and in Base64. Only the key files matched. The public salt, as a control, was found |

## Mutations

Each mutant removed or weakened one check or one hashed field, and ran against the test classes nearest to it.

| Code | Mutants | Failed a test at once |
| --- | --- | --- |
| `crypto.bayergroth` | 47 | 43 |
| Its callers in `election` and `trustee` | 16 | 13 |
| The TypeScript verifier | 20 | 19 |

| Survivor | What the mutant allows | Now |
| --- | --- | --- |
| Only the second component of `list.sum` is compared, in `PlainVerifier` or in `VerificationRun` | A mixer changes a first point, and so a plaintext. Every false list had a false second component | The vector "changed first point" |
| The `com` equations are weighted by the previous link | A prover predicts an audit's weights | A third case of `exponentsMovedBetweenRowsPassOnlyUnderPredictedWeights` |
| `requireRepeatedOutput` is skipped, under the lease or ahead of it | A faulty machine releases two outputs for one input | `secondOutputForTheInputOfAVoidedShuffleIsNeverSent` |
| A job is reused for another input | One input's secrets shuffle another list. The test read the entry's `input_id`, which comes from the lease | `shuffleOfAnAnnouncedListIsNeverSentIfThatListIsNotLogged` awaits the verdicts |
| The weights of the `com` equations start at `weight(0)` | Nothing: `gamma` is in another sum | Unchanged |
| TypeScript does not decode `kF` first | Nothing: it is decoded again before each use | Unchanged |

Only the committed vectors catch a mask that is used twice within one proof. Regenerating them would hide that.

## Remaining risks

- `requireRepeatedOutput` compares with logged outputs only. An output that was sent but never logged protects nothing, so a hardware fault in a later attempt can release a second one.
- Chaum-Pedersen nonces are deterministic, and a replica can request one aggregate share several times. A hardware fault in a commitment would give two challenges under one nonce, and so the key share.
- The service units forbid core dumps and swap. A node that is started otherwise has neither protection, and a JVM's crash report holds registers and stack words.

## Not checked

- **The paper.** A search found only citations and implementations. The equations were derived again from the specification's own arguments.
- The arithmetic of `math`, the Terelius-Wikström proof, the key ceremony, and the state rules that tie an entry to its lease.
- The relay beyond its hash checks, and races between threads, except by reading.
- Side channels, and a concrete security level.
- Lists longer than the tests' 33,000 ballots. No proof above 2^31 bytes was run.
