# The fault tests of release 0.3.0

All ran on the product code of `0047c76e`, on one machine with 32 Zen 5 vCPUs. [The record check](promise-check.md) has its own entry.

**Simulator.** Seeds 0 to 11,999 passed, once each: 563,099 blocks and 522 million events. 9,924 elections were certified, and the others had too few ballots.

**Scenarios.** 82 of 85 passed their first run. To fit the time, up to eight ran at once beside other checks, and the cores were saturated. Five that are [known to need cores](../bugs/testing/starved-scenarios.md) had 16 each.

| Scenario | First run | Then |
| --- | --- | --- |
| `replica-killed-with-backlog` | Its kill did not fire, because 20,000 ballots were not pending within 12 s | Passed once, unchanged, on 16 cores of its own |
| `replicas-flood-invalid-deals` | No receipt for 4.8 s, where 4 s are allowed | The same |
| `stalling-thirteen-dead-mixers`, which is new | It expected 26 expired leases, as its silent twin does, and got 13 | A model that did not write it confirmed 13 from the specification. It then passed |

The first two are attributed to the saturated cores by those single repetitions, and not by a profile. No first run reported a wrong tally or a lost receipt.

A run on `186c7faf` was stopped when the product changed once more. 25 scenarios had passed. `replica-killed-with-backlog` had failed in the same way, and in `replica-full-and-corrupted-disks` two restarted replicas
voted too late; one JVM needed about 12 s to its first log line.

**Wrong guess:** that three scenarios fit 18 vCPUs. Each wants 8, and several took two or three times as long as on an idle machine.
