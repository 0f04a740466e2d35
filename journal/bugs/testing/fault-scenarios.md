# Faults that the scenarios found

**Problem.** The simulator and the unit tests do not exercise real sockets, process starts or the client under a
backlog. The first run of the whole suite (8-core machines, two scenarios at a time) passed 30 scenarios and failed 11.
No run showed a lost saved ballot or a wrong tally.

## The HTTP client overflowed its stack when a busy replica died

`replica-killed-with-backlog` failed in two ways, and passed once. One client's event loop spun forever inside
Vert.x's connection pool, with 30,844 casts waiting. In another run 8 casts never completed, not even at their timeout.
Neither logged a cause. A heap histogram showed 211 failed requests whose callbacks had not run, which suggested a
swallowed `StackOverflowError`; `ConnectionLossTest` reproduced one by resetting a connection with 1,024 open streams.

| Attempt | Result in that test |
| --- | --- |
| Send each body from a new task, on the guess that the pool recursed through its waiters | Still overflowed |
| Keep at most 8 waiters inside the pool, on the same guess | Stack depth above 1,000 |
| Reset a failed request's stream from a new task | Passes, below 500 frames: chosen |

Printing the stack gave the cycle: a failed request reset its stream, the write failed, Netty failed the next stream
synchronously, and so on. Mixers and replicas use the same client. That the spin had this cause too is an inference: it
was not reproduced in isolation.

## Outgoing connections took the ports of starting nodes

Nodes exited with "Address already in use". The launcher assumed that ephemeral ports start at 32768, and on that host
they start at 16384. `LoopbackPorts` now reads the range from the kernel.

## The status did not tell whether a restored replica votes

Both disk scenarios killed two more replicas at a fixed time, 21 to 22 s after a restart with an old or corrupted disk.
On the crowded machine that replica took 19 s or more to start and catch up, and its nonce was not logged yet. That is
three faults, and the board halted, as the rejoin rule demands. An operator doing a rolling restart could make the
same mistake, because `ready` does not imply voting: the status now has `voting`.

The first remedy made the kills wait for the rejoin, which loosened the bound to about 80 s. Now they fire at their original
time again, and `requires_rejoin` fails the run unless all replicas vote by then.

The logs of `replica-old-and-empty-disks` show where a rejoin's time goes. Three alternating runs of each version, alone on
8 cores without an AOT cache, in seconds:

| Stage | Before | After | Change |
| --- | --- | --- | --- |
| JVM start until the listeners are bound | 2.2-3.0 | 2.2-2.5 | None; the difference is noise |
| Links and join replies | 0.69-0.98 | 0.58-0.66 | Peers redial a refused connection after 100 ms, not 500 |
| Catch-up, old disk | 1.02-1.46 | 0.74-0.94 | A response's entries are verified in one batch, not block by block |
| Catch-up, empty disk | 1.54-1.74 | 1.19-1.44 | The same |
| Nonce | 0.07-0.21 | 0.05-0.12 | None |
| Total | 4.0-5.5 | 3.7-4.4 | |

With both disk scenarios at once, 24 JVMs on 8 cores, the total was 9.2-13.3 s before and 9.7-11.0 s after (one run each, four
rejoins), of which 4 to 7 s were the start. The guess that the protocol waits for timeouts was wrong: the redial was the only
timer, and the rest is a cold JVM competing for cores.

## The harness spelled roles in upper case

The history checker therefore took every cheater for honest, and reported second shuffles, exclusions and early
decryption in 8 scenarios. The harness now writes the spelling of `faults.json`. The accident shows that those checks
fail on real runs.

## A kill left unsynced writes intact

| Option | Outcome |
| --- | --- |
| A preloaded library, or FUSE | Native code of our own |
| A loop device for each node | Needs root |
| Record file sizes at each sync call in Java | Believes the code under test, and does not see RocksDB's syncs |
| Ask the kernel for dirty pages with `cachestat`, through the foreign function API, and truncate them | Chosen |

The kernel tracks pages, not bytes, so up to 4 KiB of each file's unsynced writes survive, and so do unsynced renames.
In `all-replicas-killed` each replica lost 2.4 MB.
That is a state that a power loss can leave, but not the worst one. The simulator drops single writes.

## Result

After these changes, one run of all 42 scenarios passed (twelve 8-core machines, at most two scenarios at a time on each).
