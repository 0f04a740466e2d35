# Scenarios and timings after manifest version 2

**Problem.** The rules, the cascade's schedule, consensus timers and admission all changed together. Do the promises still hold on
real processes, and is anything slower?

## Scenarios

One VM with 32 Zen 5 vCPUs ran several scenarios at once, each pinned to 4, 8 or 12 of them; `forty-mixers-faulty-relays` had all, with the
mixers' caches on tmpfs because the disk was too small. Each of the 66 scenarios passed with the history checker on a commit from just before
`bc27980` to `575d3c8`, but not all on one commit. Seeds 0 to 11,999 passed at `575d3c8`. No failure below was a lost ballot or a wrong tally.

| Failure | Cause | Action |
| --- | --- | --- |
| `forty-mixers-power-loss`, twice on 12 cores: two replicas had not rejoined after 27 s. Release 0.1.0 passed beside it | All trustees verified every commitment again, because the cache was not synced, and the JVMs took 20 s to start. The event loops also used more CPU than in 0.1.0: 253 s against 192 s in the first 95 s. Health and consensus probes are the suspects | Spreading the first probes did not suffice. Syncing the cache files did |
| `replicas-flood-ballots-and-votes` on 4 cores: no receipt for 7.9 s | Ballots that the state rejects were relayed and previewed | They are now budgeted |
| The same on 8 cores: an attacker never caught up | The harness did not end the flood at the outcome, and it displaced the attacker's own requests | The harness ends it |
| `replicas-flood-tiny-entries`: no receipt for 5.6 s. `replica-old-and-empty-disks` and `replica-full-and-corrupted-disks`: a late rejoin | They had 4 cores, half of what they are written for. No fault was found in the logs of the first two | They passed on 8 |
| `replica-killed-with-backlog`: the backlog never reached 20,000, so the kill did not fire | Probably another scenario's history check on the same cores | It passed on 8 cores of its own |
| `sustained-overload` with 8 cores and a 3 GiB harness: the heap ran out, after a stack overflow in the harness's HTTP/2 client | Not diagnosed. The overflow was a recursion between Netty's and Vert.x's error handlers | It passed twice with 12 GiB, on 12 and 16 cores |
| `combined-crashes`: mixer 0 was accused | The audit now names an invalid dealer | The scenario expects that |

On saturated cores the leader changed five times in two minutes of `replica-killed-with-backlog`. Whether that costs throughput is not measured.

## Against release 0.1.0

`./mixvote demo --voters 100000 --rate 2500 --json`, alternately, on 32 shared AMD EPYC vCPUs with AVX2. The host was contended at first.

| Commit | Seconds that vCPUs waited for the host | Cast p50 and p99, ms | Close-to-tally, s |
| --- | --- | --- | --- |
| `bfa015f` | 1,681 | Ended at the limit of 170 s | |
| `1313abe` | 325 | 60; 1,018 | 14.9 |
| `bfa015f` | 276 | 64; 447 | 14.9 |
| `1313abe` | 45 | 38; 308 | 13.0 |
| `bfa015f` | 2 | 37; 264 | 12.4 |
| `1313abe` | 1 | 38; 273 | 12.2 |

Only the last pair is comparable, and it shows no difference. Under contention the new p99 was worse, in one run. Loopback hides the wire,
so it cannot show what leasing before the verdict gains. That question needs 13 machines, and is open.
