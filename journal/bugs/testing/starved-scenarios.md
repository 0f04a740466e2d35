# Five scenarios that had failed on 4 cores

**Found by** the scenario suite, one run each, and [recorded](../../decisions/version-2-runs.md) without a diagnosis. They were repeated unchanged, each pinned to 4 cores
of a shared VM, once before and once after the fixes for [rejected entries](../board/deferred-entries.md), [timeouts](../board/stale-fsync-estimate.md) and [handshakes](../network/handshake-bytes.md).

| Scenario | Before | After |
| --- | --- | --- |
| `replicas-flood-tiny-entries` | passed; longest gap between receipts 2.6 s | passed; 0.9 s |
| `replicas-flood-ballots-and-votes` | passed; 2.7 s | passed; 0.7 s |
| `replica-old-and-empty-disks` | passed | passed |
| `replica-full-and-corrupted-disks` | passed | passed |
| `replica-killed-with-backlog` | passed; the kill fired | passed |

No failure was reproduced, so none is fixed. The VM was less busy in the later runs, so the shorter gaps need not come from the fixes.

A rejoin is allowed 21 s in the third scenario. In its first run the two replicas needed about 10 s to start, and 2 and 6 s more to vote, so
slower cores can exceed that time without a defect.

`replica-full-and-corrupted-disks` later failed once more on 4 cores, and its logs were kept. Of the 18 s allowed, the restarted JVM took 13.6 s to reach its first
peer and 5.2 s to catch up, so it voted 0.8 s late. Nothing hung. The scenario is unchanged.

**Cause.** On 3 cores it failed in two of two runs. The second sampled each thread's `schedstat`. When the restarted JVM was 13.2 s old, its main thread had
run for 2.3 s and waited in the run queue for 10.3 s, so all sleeps and I/O together took at most 0.6 s. It finished the start after 2.9 s of CPU time and 14.1 s in
the queue. By the age of 26 s, its event loops had run for 2.9 s and queued for 13.1 s, and its consensus thread for 0.5 and 2.1 s. So each thread gets about a sixth of
a core beside the other JVMs. The largest warm-up, that of the kernels, used 0.4 s in the other restarted replica. By reading, the only waits on this path are a redial
after at most 500 ms, and 100 ms between block responses. Nothing was changed.

`forty-mixers-power-loss` failed on 6 and on 8 cores. On 8, the two replicas needed about 24 s to start, and one voted about 3 s late. Another run sampled all threads every 10 s. After the
power loss, its 17 new JVMs spent about 15 s mostly in their main threads and compilers. Then the event loops of all 47 nodes took half of the CPU time. Their handshakes are the suspect.

**Left.** A flooding replica's ballots pass the cryptographic checks before the state rejects them, and so keep up to two threads of each peer busy.
