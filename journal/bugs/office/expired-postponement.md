# One faulty leader could log an expired postponement

**Found by** a tester (model), by reading. It was reproduced on four real replicas: the board stopped 4 s before the close and returned 15 s after the
new closing time of a signed postponement. The only holder's clock was 40 s slow. It proposed the postponement, and the others logged it.

**Cause.** A block with a [due postponement](postponement-in-a-short-outage.md) is exempt from the clock check, and from the check for an omitted one. A leader compared
the new closing time with its clock, but a follower did not.

**Effects,** by reading. No saved ballot is lost, and polls never close before the logged closing time. But a Byzantine leader could fill that block with ballots
or revotes cast after both closing times. And the expired postponement used up its sequence number, which voided a later one that officials had signed to replace it.

**Fix.** A follower grants the exemption only while the new closing time is after its clock less the skew. The same logs are valid as before. In the rerun the block was refused.

**Limit.** Of two unexpired postponements with one sequence number, a leader can log either, since a quorum signed both.

**Cost.** None for a leader whose clock is within the skew.

**Test.** `DuePostponementsTest#replicasRefuseAnExpiredPostponementAfterABackdatedTick`.
