# An outdated fsync measurement let two leaders stop the board

**Found by** a review (model), by reading, and reproduced in the simulator. Two replicas claim slow disks, so the slowest honest disk sets everyone's height
estimate H. That disk is slow and recovers, and the two withhold their proposals.

| Slow fsyncs | Longest gap between ticks, before | After |
| --- | --- | --- |
| 1.3 s | 24.7 s | 8.9 s |
| 2.5 s | 46.2 s | 8.3 s |
| 4.5 s | 82.3 s | 24.5 s, of which the disk was still slow for 18 s |

**Cause.** The round timeout was 3H, or nine fsyncs, without a cap. A replica that awaits a proposal makes no fsync, so its median stayed.

**Fix.** A replica reports its median only as far as an fsync within the last censorship timeout C confirms it. The base timeout is also at most the larger
of C and H, because a disk that is still slow gave the same gaps. A cap of C alone was rejected: a board that needs more than C for a height would change its leader at every height.

**Cost.** A board whose H exceeds C/3 has less margin before a round expires.

**Test.** `ByzantinePairTest.diskThatHasRecoveredDoesNotLengthenTheRoundsOfSilentLeaders`.
