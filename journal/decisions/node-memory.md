# A node's memory

**Problem.** At 4,000,000 ballots every trustee had 13 GiB resident, against goals of 6 for a mixer and 8 for a replica. Nodes touched their whole heap limit at the start,
because this kind of VM takes about 300 ms to touch 32 MiB for the first time, and G1 then used up to 60% of it for short-lived objects.

**Method.** `full_size_host.py` on loopback, with one replica and all processes on 4 vCPUs of a busy AMD EPYC VM, except for the full-size run. Pauses are whole safepoints from the close on. One run each.

**The live set** was sampled with class histograms at `97755e05`, with 2,000,000 voters and 6 mixers: 1.2 to 1.5 GB between steps, 1.8 while verifying, and up to 2.3 while proving.
By the data structures, 4,000,000 voters need 1.0 GB of state and tables, 0.7 to 0.9 of relayed chunks, 0.5 for each decoded list and 1.5 for the prover. So the heap policy was the cause, not a leak.

| Option | Result |
| --- | --- |
| A hard limit from the roll size | Not built. The launcher does not know the roll, and an estimate that is too low would end a trustee |
| ZGC with a soft limit | Not tried. Its heap is shared memory, which by default gets no huge pages |
| Grow and shrink with the need | Not tried. It pays for first touches on the critical path |
| **Touch the estimate, leave the limit at 70% of the memory, and remove G1's reasons to grow** | Below |

G1 grows for a large young generation, for time spent collecting, for its minimum free ratio, and for an array that finds no contiguous regions. `node.options` and `HeapWarmUp`
remove the first three. Decoded lists in segments of 64 MiB, instead of 512 MB in one array, address the last. A mixer also holds two lists instead of three. These changes were measured only together.

| Run | Mixer: resident; heap | Replica: resident; heap | Pauses |
| --- | --- | --- | --- |
| 4,000,000 voters, 2 mixers, `-XX:MaxRAM=32g`, at `baab2d1b` | 5.45 GiB; never grew | 7.20 GiB; never grew | 269 of 271 under 90 ms. Two took 217 and 430 ms, nearly all of it to reach the safepoint, for an unknown cause |
| The full-size run on 47 machines of 8 cores, before the replicas' larger young generation | 5.49 to 5.68 GiB; grew by at most 60 MiB | 7.35 to 7.45 GiB; by at most 64 MiB | Without the time to reach a safepoint: p99 30 ms, one of 26,780 over 100 ms, and 3.9 s in all for the median mixer |
| 1,000,000 voters, 5 mixers, with a hard limit of 1,368 and 1,702 MiB; one mixer stopped for four steps | 1.75 GiB | 2.25 GiB | Four full collections, and up to 716 ms. The stopped mixer caught up, and needed the least heap |

**Wrong guesses.** That the need is proportional to the roll: the last run had the proportional estimate and was too tight, so the estimate now has a bounded term.
That one young size suits both roles: with 384 MiB a replica paused for 4.8 s in each million ballots, against 2.5 s with up to 1.9 GB, so replicas get 768 MiB.
Restarting a replica with 1,100,000 ballots took 4.7 to 6.0 s with 384 MiB, and 4.1 to 5.8 s without the new options.

## The first step

In the full-size run, hashing the input took about 0.13 s, the first lease began 0.4 s after the first trustee saw the close, and its output was ready at 3.9 s. The first mixer is bound by its cores:
factors, decoding and encoding. Hashing no longer builds a blob of 264 MB, and [blob connections](small-elections.md) are already open. Decoding could move before the close,
if every mixer kept each ballot's points. That would save at most the 1.7 s that decoding took on those machines, for 256 MB more state and a second path through the ballot box. It was not built.
