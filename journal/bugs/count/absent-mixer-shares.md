# Seven mixers could destroy the tally

**Found by** a review (model), by reading.

**How it showed.** With 33 of 40 mixers at the ceremony, one dealer gives the 7 absent ones invalid shares. They cannot complain before the key is
final. If 7 of the 33 then withhold their shares, 26 remain and nothing can be decrypted, although all 40 mixers run.

**Cause.** Only its recipient can check a deal's encrypted share.

**No fix exists for a confirmed version 1 or 2 key.** The honest mixers know 26 points of the cheater's polynomial of degree 26. The absent ones'
ciphertexts can be independent of it. Honest replicas hold only the other committee's key. So any repair by the honest parties would let 26 mixers
recover a secret of threshold 27, which needs a discrete logarithm.

**Fix.** In manifest version 3, a mixer's deal counts only if every mixer has confirmed, or has a verifiable share of it: a cut-and-choose proof
that the recipient can decrypt the right value. The key needs a floor of such deals, and drops the others. Members therefore check each share, not their sum.

| Option, none of them built | Why not |
| --- | --- |
| Require all 40 confirmations | One mixer could prevent the opening |
| Lower the threshold to 20, or escrow the absent shares with the replicas | Fewer than 27 mixers could decrypt |
| Prove every share in the deal, in chunks under one ephemeral key | Shared randomness needs proofs of possession that identities lack, and large committees exceed an entry's size |

**Cost.** Nothing if all mixers confirm. Otherwise one entry of 16.6 KB and 384 multiplications for each dealer and absent mixer: 231 entries with 7
absent. A dealer at the floor that withholds its proofs delays the opening until an absent mixer returns, as withholding its confirmation already could.

**Tests.** `CeremonyDutyTest#mixerThatReturnsDecryptsInPlaceOfTheDealerThatGaveItAnInvalidShare`, `VerifiableShareTest`, `VerifiableShareSamples` in both
verifiers, and the scenario `ceremony-invalid-share-for-absent-mixer`. The history checker verifies the proof too.

**A second reading** (model) found no flaw. It is an argument, not a formal proof.

| Question | Answer |
| --- | --- |
| Can a proof move to another dealer, recipient or election? | The challenge hashes all three and the share point. The election id fixes the recipient's key |
| Can a dealer open both sides of a round? | No: the secrets derive from the whole statement, so a restart gives the same challenge |
| Can a complaint disclose an unopened ciphertext's key? | It discloses `e_j·R` only for an `R` whose dealer proved knowledge of the logarithm |
| Can a recipient gain from a key related to another mixer's? | No two ciphertexts share an ephemeral secret |
| Do zero secrets crash a verifier or the recipient? | No: in the sample `verifiable-share-with-zero-secrets` the tally needs such a share. It discloses only the cheater's own value |
| Can dropping a deal spoil a confirmer's sum? | Confirmers check each share in version 3 |
