# Twelve cold JVMs on two cores

**Problem.** The default demo should take under 120 s on 2 cores. It had saved a third of its ballots after 200 s.
Per-thread CPU times of the nodes showed 154 s in the JIT compilers, 58 s in the event loops (TLS and HTTP) and 25 s in
start-up, of 333 s. Every node pays to load, interpret and compile the same code.

**Tried**, with `taskset` on 2 vCPUs of an 8-vCPU AMD EPYC VM, two demos to a VM. Each row is one run, cut off after
190 to 230 s. The hosts were shared: identical runs took from 144 to 195 s, so small differences mean nothing.

| Nodes' configuration | Board up | Precomputed | Casting | Total |
| --- | --- | --- | --- | --- |
| Defaults, up to 12 HTTP/1.1 connections a link | 63 s | 155 s | | cut off |
| One HTTP/2 connection a link (in all rows below) | 47 s | 141 s | over 50 s | cut off |
| C1 only | 34 s | over 186 s | | cut off |
| A directive that limits C2 to arithmetic and ciphers | 45 s | 129 s | 50 s | cut off |
| T: C2 thresholds 20 times higher, except for arithmetic and ciphers | 45 s | 127 s | 54 s | cut off |
| T without vector kernels | 39 s | 158 s | | cut off |
| T with the Corretto native provider | 54 s | 141 s | 47 s | cut off |
| T with a class-data archive | 35 s | 124 s | 44 s | cut off |
| I: inlining limited to 3 levels and 60 bytes | 43 s | 125 s | 51 s | 215 s |
| T + I | 37 s | 102 s | 46 s | 180 s |
| T + I, `nice -n 10` (also in the row I and below) | 39 s | 106 s | 31 s | 174 s |
| T + I, one processor a JVM | 35 s | 104 s | 27 s | 164 s |
| T + I, huge pages, fewer Netty features | 40 s | 115 s | 35 s | 185 s |
| T + I, less profiling in C1 | 33 s | 96 s | 30 s | 160 s |

Paired runs of the last row with `nice -n 5` and without: casting took 34, 31 and 22 s against 44, 39 and 24 s; the
totals were 181, 167 and 144 s against 194, 172 and 142 s.

**Wrong guesses.** That a short run is best served by C1 alone, or by scalar arithmetic: both lose more than the
compilation costs. That Java's TLS is slow enough for a native provider to pay: a cold handshake does cost 0.1 s, but
the provider gained nothing overall.

**Chosen.** HTTP/2 between nodes, and `nice -n 5`. T, I and less profiling when nodes outnumber cores and the roll has at
most 50,000 voters; that bound is an estimate. Bouncy Castle ships without its JAR signature, which took `election show`
from 3.2 to 2.6 s of CPU on a loaded machine. A class-data archive needs a training run and a dump (23 s) after each
build to save about 10 s, so there is none.

**A second round**, on four VMs with 2 vCPUs. Unchanged code took 160, 216 and 234 s, so only the CPU times of single
threads can be compared.

| Change | Total | Observation | Kept |
| --- | --- | --- | --- |
| An ahead-of-time cache with method profiles, trained on a replica | 194 s | The nodes' main threads fell from about 41 to 22 CPU s. The incubator module prevents linked classes, and training took 75 s | no |
| The same with linked classes, and so without vector kernels | 266 and 285 s | Scalar arithmetic loses more | no |
| H: huge pages, and higher C2 thresholds in the launcher | 213 s | The launcher's C2 threads fell from 12-22 to 4-5 CPU s | as a directive in the launcher |
| H with `SCHED_BATCH` | 171 to 192 s, four runs | Within the noise | no |
| That with higher C1 thresholds and less C1 inlining | 194 s, after 171 s on that VM | | no |
| That with one processor a JVM instead | 203 s, after 175 s | | no |
| That without call profiling instead | 166 s, after 182 s | | no call profiling |

The launcher now also writes the replicas' genesis markers itself, which saves seven JVMs. With the changes in
[casting.md](casting.md), one run took 159 s.

**Distance to the goal.** 45 s on 2 cores allow 90 CPU s. In a profile of all nodes with 356 CPU s, the compilers have
26%, class loading and linking 10%, unattributed frames and collection 19%, the HTTP and TLS libraries 12%, and group
arithmetic 17%. No Java method has more than 4%. Compiling and loading alone exceed the budget, so the goal needs compiled
code that processes share, which JDK 25 lacks, or nodes that share a process, which a rehearsal must not do.

**Memory.** The sum of the nodes' peak resident sizes, without the launcher; one run each:

| Demo | Cores | Heap per voter | Nodes | Total time |
| --- | --- | --- | --- | --- |
| `--mixers 40 --voters 2000` | 2 | 7,700 B | 10.3 GiB | 705 s |
| `--voters 200000` | 8 | 4,200 B | 15.7 GiB | 349 s, of which 86 s checked receipts with too small a checkpoint cache |
| `--voters 200000`, two malloc arenas | 8 | 2,280 B | 10.8 GiB | 273 s |

In the last run up to 410 MiB survived a full collection, which leaves a mixer little slack, and the cast p99 was 4.9 s
against 1.4 s. The limit is therefore 3,040 B per voter for 12 nodes, which is interpolated, not measured.
