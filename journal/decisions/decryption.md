# Where decryption shares are combined

**Problem.** At 4,000,000 ballots each trustee put a 132 MB share on the board, and every replica stored, decompressed,
verified and combined 30 of them. The transfer alone takes 32 s at 1 Gbit/s.

**Options.**

- *Whole shares on the board* (commit d0377a5).
- *Shards off the board.* Each replica receives and combines one seventh and publishes the plaintexts. A threshold
  decryption of their weighted sum proves them to everyone else.
- Not built: all 47 trustees as combiners. It divides the combination by 6.7 again, but any number of mixers may be
  Byzantine, so a shard could pass 13 silent combiners instead of 2, and every mixer must be reachable.
- Not built: combining without verifying the shares. An honest combiner would then publish false plaintexts for a
  cheater, and refuted plaintexts would blame nobody.

**Measured** in one run of `ElectionBenchmark 4000000 40`, with 27 random mixers and 3 random replicas, on 32 busy AMD
EPYC vCPUs (family 25, AVX2 only). The first design runs the same routine over the whole list, so its figure is the sum
over the seven shards; its commit was not timed. Bytes are computed from the formats.

| For one node | Whole shares | Shards |
| --- | --- | --- |
| Trustee: share, CPU s | about the same | 156 (140-165) |
| Trustee: aggregate shares, CPU s | none | 7 |
| Replica: verify and combine 30 shares, CPU s | 954 | 143 (115-150) |
| Replica or auditor: verify and count the plaintexts, CPU s | the auditor repeats the 954 | 21 |
| Trustee sends | 660-924 MB | 132 MB |
| Replica receives, from 30 trustees | 3,960 MB | 566 MB + 132 MB of plaintexts |
| On the board, with 47 trustees | 6,204 MB | 132 MB |

Not in the table: after the result, a replica also verifies the up to 17 unused shares of its shard.

**Promises.**

- P4, P5: the weights hash the logged plaintexts, so false ones pass with probability 2^-152 an attempt. The board
  holds all that this check needs.
- P6: an aggregate share is a linear function of the share that the first design published, whatever the claim is, and
  is released under the same binding to the sealed list.
- Blame: a trustee signs the id and proof of each shard, and the recipient publishes an invalid one. A false shard goes
  unnamed if no honest replica receives it. It never affects the result.
- Liveness: trustees send a shard to one replica after another until it has unrefuted plaintexts, so the third
  recipient at the latest is honest. Each silent or lying replica costs one timeout (21 s at 4,000,000 ballots). Exactly
  the thresholds of live trustees suffice.

**Choice.** Shards. The price is a second round: a trustee that stops for good after its share no longer counts.

**Wrong guesses.** Verifying and combining was estimated at 90 µs a ballot and took 250. The estimate assumed AVX-512
and Lagrange coefficients of 40 bits; the run was not profiled. It is now as large as the share itself, so more
combiners are the next gain. The three new entry types first lay outside the range of types whose signatures are checked;
`CompleteLogTest` caught that before the commit, and the range now has no upper end.

**When to accuse.** At first the result ended the log, so accusations raced with it.

| Option | Outcome |
| --- | --- |
| Before the accuser's own result | Five other replicas could certify first |
| Before the accuser's plaintexts (6b85708) | Up to 17 unused shares were verified on the critical path, and a later shard still went unnamed |
| The result waits a fixed time for late shards | Not built: it delays every tally, and a cheater waits longer |
| Shares and accusations stay valid after the result | Chosen: no race, and nothing on the critical path. The gain in time was not measured by itself. The price is that an archive taken at the result can lack an accusation |
| Log the weighted sum of the points, so that anyone can check the proof without them | Not built: a cheater logs the true sum and sends false points, and each audit pays one multi-exponentiation for each trustee |
| Demand each shard on the board, and name who does not answer | Not built: it names crashed honest trustees |

**Split shares.** A test that injects transfer failures stalled in decryption. A trustee whose upload failed once moved on to
the next replica and did not come back, so a shard's shares could be split between two replicas, neither with a threshold,
until the combination timeout. Failed uploads are now repeated while the shard lacks plaintexts.
