# Consensus

**Problem.** Seven replicas, two of them Byzantine, must agree on one log, and a receipt must survive power loss and lost disks.

| Option, analysed on paper | Outcome |
| --- | --- |
| BFT-SMaRt | Not on Maven Central, and it does not persist votes |
| Besu's QBFT | Not on Maven Central |
| CometBFT | A second daemon, in Go |
| IBFT (Moniz, arXiv 2002.03613) as a deterministic core without I/O | Chosen: published with proofs, and a simulator can run the shipped code |

**Deviations.** The comparison with the paper's pseudocode was made from memory; only its abstract and introduction were at hand.

| Deviation | Reason |
| --- | --- |
| The author of the last block leads round 0 | A dead replica costs one timeout, not one per rotation |
| Fresh proposals are also checked against the local clock and mempool | Time and censorship. Prepared blocks are exempt, or a block that must be decided could be refused forever |
| The censorship rule applies to rounds 0 to f only | After a partition honest replicas disagree on ages, and could refuse each other's blocks |
| A round's timer starts at a quorum, and grows linearly above the censorship timeout | A long outage would otherwise leave a long timeout |
| A refused proposal or a disconnected leader ends the round early | An early timeout is always safe |
| A replica commits only in its current round, and joins a round on a justified proposal | Its votes are totally ordered, so one record and one comparison describe its disk |
| Votes are retransmitted, and decided blocks are fetched | Links lose messages |

**Found with the simulator.** No safety violation.

- Every cluster start deposed the leader: followers began to vote one message delay before they heard that the leader did.
  A test that needed replica 0 to lead noticed that it never did. The absent-leader rule now waits one round timeout.
- Rejoin nonces had no rate limit (first seen by reading). The new check failed 60 of 150 seeds before the limit.

**Found by reading.** A proposal's unknown entries were verified on the consensus thread, so a leader could block it for a whole
block's proofs. They now run in the background. The effect on throughput was not measured.

Keeping the last signed checkpoint across damage was considered and not built: that record can be the damaged one, and an empty
disk has none. The nonce rule covers both cases for certified checkpoints. For one that was signed but never certified, it
relies on consensus being correct.

**The simulator's own mistakes.**

- It required the phases of a round to be sent in order. A replica that stores a ROUND-CHANGE, crashes, and then prepares
  retransmits that vote after its PREPARE. The check now compares rounds, and forbids two votes in one phase.
- It let any number of the 4 mixers cheat, although the seal needs 3 shuffles.
- Its censor dropped entries at admission, so it proposed at the idle rate and could lose the leadership by timeout. It now
  omits them from blocks only. The guess that random seeds would then need the censorship rule was not confirmed: without the
  rule, seeds 0 to 49 still pass. The directed test in `SimulationTest` does fail without it.

**Mutations of the core**, one at a time, on seeds 0 to 299. They were run with the earlier censor.

| Mutation | Failing seeds |
| --- | --- |
| Any vote that is not on disk makes it stale | 202 |
| No retransmission | 138 |
| Join replies are not verified | 78 |
| A quorum's signers need not be distinct | 63 |
| A stale disk votes without its nonce | 50 |
| Fetched blocks are not verified | 44 |
| No clock check | 1 |
| Proposals need no justification | 1 |
| No censorship rule | 1 |

So 300 seeds were a weak test of the rules about a Byzantine leader's proposals: a defect showed only if its block was decided.

**A stronger leader.** The simulator now knows which proposals it forged, and fails at the first honest PREPARE of one. Byzantine
replicas send unjustified proposals besides the genuine one, also when they do not lead. An invalid block usually goes to at most
two peers, so the leader keeps its position. Each of 18 mutations fails within seeds 0 to 299:

| Check removed | First failing seed |
| --- | --- |
| The sender leads the round; the ROUND-CHANGE votes are a quorum; distinct; signed; of this round | 0 each |
| They are of this height | 17 |
| No PREPARE quorum in round 0; none without a prepared block | 6; 12 |
| The PREPARE quorum of the prepared block | 13 |
| The tick is not too old; not too far ahead; later than the last | 1; 28; 72 |
| Size; author; previous root | 25; 28; 113 |
| The election's rules; one nonce for each replica; no logged entry | 81; 167; 262 |

Three mutations survived earlier versions of the adversary. A tick before the last is also refused by the election's state, so it
must equal the last. Of repeated entries only a nonce passes that state, and the flood's nonces met the rate limit first. And
Byzantine replicas led too rarely for the election's rules. Skipping preverification alone is not caught, because validation verifies an
entry that is not memoized. Not forged: votes of another phase as a justification, and the lower of two prepared blocks.

Before this adversary, seeds 0 to 99,999 passed: 5.7 million blocks and 3.4 billion events. Four 8-core AMD EPYC machines each ran
`--seed-count 25000 --threads 8` with `-XX:+UseParallelGC -Xms6g` in 199 to 246 s, which is 69 ms of CPU time per seed.
