# Bugs of `194d8c7` that an unreleased branch showed

A branch of features and speed work was dropped after one of its tests hung. Its journal and changes were read by a model for faults that
`194d8c7` has too. Its figures describe other code, and are not repeated here.

| Fault | How it showed |
| --- | --- |
| An HTTP/2 response can stall until its timeout, with its body in Vert.x's queue for unwritable streams | Eight concurrent bodies of about 65 KB |
| No mixer requests a waiver; a holder that serves only replicas consumes its successor's turn; a holder can get honest relays suspended | By design, and in runs with 47 machines. Even with probes and waivers, a coalition removed an honest mixer whose input came late |
| A restarted mixer verifies the whole chain again, and reads every cached commitment, before it is ready | Restarts after the close |
| A voided holder spends its next turn on an obsolete hash and on new factors | Reading |
| A commitment's upload on a slow link exceeds the request timeout, and is repeated | A throttled scenario |
| During an outage every waiting page polls all replicas, and the attempts delay the recovery | A browser model at the peak rate. The board recovered |
| A revoter's ballot time is found by reading its block backwards | A profile; it costs only processor time |
| A verdict that accepted an invalid shuffle before it was voided names nobody, and neither does an unfinished election's report | A test that accuses every entry |
| The harness's `snapshot_disk` races with SIGSTOP | [A failed scenario](snapshot-disk-race.md) |
| One restarted replica hung a test after the result | Its CI run |

Each fixed fault has its own file here, and the open ones are in the README's known issues.
