# A slow board refused every voter while its ticks closed the polls

**Found by** a tester (model), on real processes: two replicas down, and a third whose fsync took 3.5 s.

**Cause.** Consensus still decided a block every 10 to 20 s, so the log showed no outage. But each tick was over 11 s old once it was
certified, so no replica was ever ready. Ballots got 503, and a stored postponement was never submitted.

**Fix.** `CheckpointCertifier` lengthens "recent" by three times the smaller of the last two gaps between ticks, beyond two tick intervals.
One outage changes nothing, so a replica that is cut off from a healthy board stops answering as early as before.

**Rejected.** Accepting only submissions when not ready: a voter needs a lookup first. Stopping a slow board, so that it counts as an outage:
five connected replicas must make progress.

**Cost.** On such a board, answers can be up to 90 s older. Voters are still refused during its first two slow heights.

**Test.** `CheckpointCertifierTest#checkpointOfASlowBoardIsRecentUntilTheNextOne`.
