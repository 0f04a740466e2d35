# Keeping ballots unlinkable when mixers may time out

**Problem.** Two requirements conflict. One honest mixer out of 40 must be enough for privacy, and the tally must finish
although mixers fail. Any rule that lets the others continue without a mixer also lets 39 colluders continue without the
honest one.

The options were analysed on paper; none of the rejected ones was built.

| Option | Result |
| --- | --- |
| All 40 mixers are needed to decrypt | Private, but one lost key file voids the referendum |
| Any 27 of 40 decrypt | 27 colluders decrypt the ballots as cast, without mixing |
| A mixer that times out is left out | The other 39 disconnect the honest mixer until it times out, and then know the whole permutation |
| Mix in batches during the day | A ballot hides only within its batch, and a revote cannot withdraw a ballot that is already mixed |
| The key is the sum of a 27-of-40 mixer key and a 3-of-7 replica key, and 3 replicas shuffle whenever a mixer is missing | Chosen |

**Why.** The board already assumes at most 2 Byzantine replicas, so any 3 include an honest one. That replica decrypts
only the sealed list, and if a mixer is missing, an honest replica's permutation is in the chain. No new assumption is
needed. The cost is a second key ceremony, and three more steps when any mixer fails.

**Drafts that failed.** Each looked sound until it had a counterexample.

| Draft | Counterexample | Rule now |
| --- | --- | --- |
| Proof nonces from the seed and a counter | Two complaints by one trustee shared a nonce and disclosed its key | A nonce depends on everything that the challenge hashes |
| New re-encryption factors for each attempt | One input got two different shuffles | Factors depend on the input's generation |
| The generation is the number of distinct inputs so far | Colluders present the inputs A, B, A; the factors of B are used on A, which discloses the permutation | An input keeps the generation of its first lease |
| A lease can expire during the verdict | Two shuffles of one input were accepted | A logged shuffle stops the clocks |
| The seal is a condition on the current state | A late mixer changed the list after decryption began | The seal is permanent |
| Unlimited attempts | Two stallers alternate forever | A third attempt only below the floor |
| A leader keeps its position while its block is prepared | It survived every round change and censored forever | A block names its author, and leadership rotates from the author |
| Dealing ends at a timeout | It ended with too few dealers to confirm | A step never ends below its floor |
| Factors are cached once | A late complaint changed the key, and honest shuffles failed | Factors name the election key |
| A disk is old if a peer shows a vote that it lacks | A genuine vote that had been pruned made every disk look old | Only a vote later than the newest stored one counts |
| A commitment is identified by its proof | Anyone could post another trustee's commitment first | A proof of authorship |
| Batching weights hash the ciphertexts only | Two false shares cancelled | The weights hash every share |
| A client rebuilds a stale ballot by itself | An older choice replaced a newer one from another device | It asks the voter, unless it sent the current ballot |
