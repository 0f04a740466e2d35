# Few new voters after a power loss: not reproduced

**Lead from** a tester (model): on 4 saturated cores, almost no new voter was saved after a power loss of all nodes.

**Runs.** 7 replicas and 4 mixers on 4 cores got SIGKILL under retrying voters. Unsynced writes were not dropped.

| Run | Result |
| --- | --- |
| The testers' load script | All 326 pending voters were saved 62 s after the restart, and no new one afterwards |
| The corrected script | 21 voters were saved before the kill, 540 by 86 s after the restart, and 885 by the close, 25 s later |

The script had stopped sending: it declared its count of active requests in a `for` header, so each completion decremented
an earlier iteration's copy. Whether the lead came from that script is unknown. Neither run showed a hang or endless leader changes.

Another tester (model) dropped the unsynced writes of all 11 nodes, and none of 102 new voters was saved in the 64 s before the close. That script had the same defect,
and gave the same result on 10 cores. With only the counter corrected, on the same 10 cores, over 200 new voters were saved within 23 s of each of two power losses and one SIGKILL.
The record of 2,377 ballots passed its checks.
