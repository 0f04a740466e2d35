# Leaders with wrong clocks cost whole rounds

**Found by** a tester (model), who saw once that no receipt came for 18 s while two successive leaders' clocks were an hour behind and a third replica's disk was slow.

**Cause.** The slow replica needed 11 s to catch up, which raised the round to 6 and lengthened its timeout. A replica left a refused round at once
only up to round f, so the two wrong clocks then cost 10 s.

**Fix.** The limit of f + 1 early exits counts from the timer's last expiry. Removing it would let rounds race while every proposal is refused.

**Cost.** While every proposal is refused, f + 2 rounds pass in each timeout instead of one.

**Tests.** `RefusedRoundTest`, in which the replica stayed in the refused round before. The 18 s were not reproduced on processes.
