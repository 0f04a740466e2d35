# Parallel tests

**Problem.** `./test` ran the linters, 17 modules and the web tests one class at a time. It took 27 minutes on 32 cores, and little more on 4.

| Runner | Cores | Slots | Time | Peak resident memory |
| --- | --- | --- | --- | --- |
| Serial | 32 | | 27 min (an earlier measurement) | |
| Serial, including the installation of Chromium | 4 | | 30 min 36 s | |
| Parallel, without recorded durations, both scenarios in one class | 28 | 14 | 8 min 54 s | |
| Parallel | 32 | 16 | 6 min 19 s | 20.1 GiB |
| Parallel | 10 | 5 | 8 min 29 s | |
| Parallel | 6 | 3 | 12 min 40 s | 6.6 GiB |
| Parallel | 4 | 2 | 21 min 41 s | |
| Parallel | 2 | 1 | 36 min 28 s | 4.2 GiB |

**Method.** One run each, from a fresh clone with a filled Maven cache, on a VM with 32 Zen 5 vCPUs. Memory is the sum over the checkout's processes, sampled every 3 s.
The runs on 28 and 32 cores shared their cores with other builds, at load averages up to 165; the others had their cores to themselves. The suite grew from 2,882 to 3,438 tests
over these runs. The run on 4 cores passed. Each other parallel run had failures of the commit under test, such as a rule that was specified before it was implemented. None depended on timing.
On the same sources, both runners counted 2,882 tests; the new one adds two builds and six checks to its total.

**Where the time goes** on 32 cores: 25 s of building, then the longest class, `DeploymentGuideTest`, with 349 s. On two cores of its own it takes 159 s, so an idle machine
should need a little over 3 minutes (an estimate). All jobs together take 36 minutes on 2 cores, which bounds 16 slots at 2.3.

**Choices.**

- *JUnit's console launcher, and a queue of our own.* Maven's `-T` follows the module chain, which is nearly linear, and Surefire's `forkCount` neither crosses modules nor pins a fork to cores. Neither was timed.
- *Disjoint pairs of cores.* Every test sees what it sees in CI. The cost: a whole run no longer exercises a test on more than 2 or 3 cores. A run of one class gets all cores.
- *Batches.* Short classes of a module share a JVM, in about four batches for each slot, so 2 cores start 52 processes and not 300.
- *Two compilations.* The plain build takes 23 s, and the one with Error Prone 130 s. The second runs as an ordinary job in `target/lint`, so no test waits for it.
- *One class for each fault scenario.* Together they took 372 s, and bounded the first run.
- *Ports.* Five test classes bound port 0, closed the socket and used the number later. They now share the rehearsals' allocator. Its 31 blocks of 1,000 ports would not have sufficed
  for 16 slots beside other checkouts, so there are 316 blocks of 100, reserved on demand.

**Wrong guesses.** The plan expected 48 GiB, slots of 4 cores for elections, and a split of the simulator's seeds. `SimulationTest` takes 30 s, and nothing needed more than 2 cores.
Node reports a `todo` test as both failed and skipped, which the first version counted as a failure. The screen tests read a page that only the browser test had built; `pretest` now builds it.
