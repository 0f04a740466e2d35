# Few new voters after a power loss: not reproduced

**Lead from** a tester (model): on 4 saturated cores, almost no new voter was saved after a power loss of all nodes.

**Runs.** 7 replicas and 4 mixers on 4 cores got SIGKILL under retrying voters. Unsynced writes were not dropped.

| Run | Result |
| --- | --- |
| The testers' load script | All 326 pending voters were saved 62 s after the restart, and no new one afterwards |
| The corrected script | 21 voters were saved before the kill, 540 by 86 s after the restart, and 885 by the close, 25 s later |

The script had stopped sending: it declared its count of active requests in a `for` header, so each completion decremented
an earlier iteration's copy. Whether the lead came from that script is unknown. Neither run showed a hang or endless leader changes.

**Still open.** Another tester (model) then dropped the unsynced writes of all 11 nodes, on 6 cores. None of 102 new voters had a receipt when polls closed, 64 s after the restart.
No saved ballot was lost. That was one run without a control, and its harness is not ruled out.
