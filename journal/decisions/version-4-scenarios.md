# The fault scenarios under manifest version 4

69 scenarios ran once each, unchanged, on 4 to 7 cores of a busy shared VM, at `bd707deb`, `d5ce45dd` or `cc6fa629`. Those with announced seeds use version 3. 67 passed.

| Scenario | On saturated cores | Once on 32 idle cores, at `9388e0e0` |
| --- | --- | --- |
| `replica-full-and-corrupted-disks` | Failed on 4: the restarted replicas voted 10 s late | Passed |
| `forty-mixers-power-loss` | Failed on 7: they voted 15 s late | Passed |
| `forty-mixers-faulty-relays-version-4` | Not run | Passed |

Both failures have [the known symptom](../bugs/testing/starved-scenarios.md), and nothing hung. They were later than before, and whether a replica now needs more CPU time to start was not measured.

**Wrong guess.** That a scenario which still passes still tests something. With the faster proof, the mixer of `mixer-needs-longer-than-both-turns` shuffled in spite of its full disk,
and two other scenarios no longer reached the binding of generations. A reviewer (model) found that. These three now use version 3, and have copies for version 4.

Two scenarios of version 3 have no verdict: `stalling-mixer-sends-heartbeats` was not run, and `forty-mixers-faulty-relays` was stopped after 7 minutes, during its history check.
