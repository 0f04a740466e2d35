# `postpone submit` miscounted the replicas that hold a postponement

**Found by** two testers (model), on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One replica with two URLs gave "pending at 2 of 4 replicas, and takes effect" | The command counted URLs | `postponement_pending` states `replica_index`, and the command counts those |
| After a slow board had stopped, too few or no holders were reported | A replica that still seemed ready waited 20 s for the receipt, and the probe only 5 s | The probe has `wait=false`, which is answered once the entry is stored |
| By reading, and then in a test: the page believed one stale replica with f + 1 URLs | It counted status documents | It counts their replica indexes |

**Not chosen.** Normalising URLs misses a second host name. Answering every slow request with `postponement_pending` would take
receipts from programs that wait for them.

**Other counts.** Signed statements, checkpoints and schedules were counted by replica index already. A block's time and an
entry's final refusal are counted by URL, but honest replicas agree on them, and a dishonest one could state any index.

**Cost.** None. A replica of 0.2.0 states no index, and is counted by its URL.

**Tests.** `OutageCommandTest`, `PendingPostponementsTest#readyReplicaReportsAStoredPostponementToARequestThatDoesNotWait`, and
"one replica behind f + 1 URLs" in `requests.test.ts`.
