# The baseline

Later versions are measured against the first commit that ran a whole referendum: `13d98a2200c94e01f50b665ec6731f7caf673b69`, tagged
`baseline`.

**`./mixvote demo`** (10,000 voters, 7 replicas, 5 mixers), three runs on a 32-core Zen 3 VM with AVX2. Each ended with a
certified, audited tally equal to the choices cast, and no missing receipt.

| Figure | Runs |
| --- | --- |
| Wall time | 39.9, 44.2, 36.6 s |
| CPU time of all processes | 681, 662, 621 s |
| Cast-to-receipt p99 at 2,500 ballots/s | 3.6, 1.9, 2.6 s |
| Close-to-tally | 5.2, 6.2, 6.1 s |

On an overloaded 2-core machine the same demo was still in precomputation after 560 s. Of its 320 s of CPU until then, JIT
compilation took 132 s, event loops with TLS 79 s, class loading 30 s and arithmetic about 30 s. The wrong guess was that
arithmetic would dominate: for a small election, the cost of warming up 13 JVMs does.

**`./mixvote benchmark --ballots 1000000`** was measured at `0ab6c32`, a few commits later, because the baseline's command did
not wait for the vector kernels to be compiled. Three runs on two cores of the same VM:

| Figure | Runs |
| --- | --- |
| Step cost, CPU µs per ballot | 66.7, 70.9, 65.9 |
| `openssl speed ecdhp256`, µs | 55.6, 62.1, 53.2 |
| Step cost in those operations | 1.20, 1.14, 1.24 |
| Decryption share in those operations | 0.66, 0.55, 0.56 |

## Alternating runs against `0ecc490`

Each run was `openssl speed -seconds 2 ecdhp256`, `./mixvote benchmark --ballots 1000000 --threads 8` and
`./mixvote demo --voters 50000`, on one 32-vCPU Zen 3 VM, with no warm-up run. All six tallies were certified and audited,
with no missing receipt.

| Figure | `baseline` | `0ecc490` |
| --- | --- | --- |
| OpenSSL operation, µs | 57.6, 53.0, 52.4 | 54.9, 52.2, 53.0 |
| Step cost, CPU µs per ballot | 78.7, 69.6, 73.8 | 63.1, 60.5, 59.6 |
| Of which precomputation | 36.4, 31.6, 31.3 | 25.0, 25.7, 24.2 |
| Step cost in OpenSSL operations | 1.37, 1.31, 1.41 | 1.15, 1.16, 1.13 |
| Decryption share, CPU µs per ballot | 34.4, 31.5, 35.9 | 31.5, 32.1, 34.2 |
| Demo wall time, s | 79.0, 72.1, 74.7 | 67.7, 67.0, 69.5 |
| Demo CPU time, s | 1,408, 1,251, 1,320 | 1,279, 1,288, 1,325 |
| Cast p50, ms | 77, 69, 72 | 44, 44, 45 |
| Cast p99, ms | 1,287, 551, 834 | 260, 350, 327 |
| Demo precomputation, s | 21.0, 18.2, 19.4 | 19.1, 19.1, 18.8 |
| Close-to-tally, s | 9.6, 8.6, 8.6 | 8.2, 8.0, 9.4 |

The baseline's `benchmark` did not wait for the vector kernels, and warmed up on 20,000 ballots instead of 1,000,000. These
runs do not separate that from faster arithmetic. The share and the demo's CPU time, precomputation and close-to-tally show
no gain beyond the baseline's range.

## Alternating runs against `55abf81`

The same procedure, after entries were bound to the log and the batching weights were hashed. All six tallies passed again.

| Figure | `baseline` | `55abf81` |
| --- | --- | --- |
| OpenSSL operation, µs | 52.3, 52.5, 52.9 | 52.5, 54.4, 52.5 |
| Step cost, CPU µs per ballot | 83.8, 66.1, 71.6 | 60.9, 57.5, 55.3 |
| Decryption share, CPU µs per ballot | 40.2, 31.4, 39.1 | 32.8, 29.7, 31.0 |
| Demo wall time, s | 76.9, 71.1, 72.1 | 65.9, 65.0, 63.9 |
| Demo CPU time, s | 1,342, 1,216, 1,252 | 1,237, 1,215, 1,185 |
| Cast p50, ms | 72, 68, 69 | 42, 42, 41 |
| Cast p99, ms | 633, 614, 555 | 299, 267, 279 |
| Demo precomputation, s | 20.3, 17.5, 18.1 | 18.7, 17.5, 17.5 |
| Close-to-tally, s | 8.6, 8.3, 8.2 | 7.8, 7.8, 7.7 |

## A suspected AVX2 regression

`ElectionBenchmark 4000000 40` verified its commitments in 126 s at `13a0cb1` and in 184 s at `2967b48`. A run of `850b86a`
did not reproduce the slowdown. Each column is one run on its own 32-vCPU Zen 3 VM; cells give the phase's wall time and its
median CPU µs per ballot.

| Phase | `13a0cb1` | `2967b48` | `850b86a` |
| --- | --- | --- | --- |
| Prove a commitment | 137 s, 20.3 | 145 s, 18.4 | 128 s, 18.4 |
| Verify a commitment | 126 s, 20.1 | 184 s, 21.3 | 125 s, 20.0 |
| Shuffle and prove | 80 s, 8.8 | 85 s, 8.1 | 81 s, 6.7 |
| Verify a shuffle | 122 s, 20.0 | 151 s, 20.9 | 128 s, 17.1 |
| Decryption share | 146 s, 39.1 | 161 s, 43.6 | 151 s, 39.5 |
| Verify and combine a shard | 50 s, 35.7 | 34 s, 37.1 | 31 s, 32.0 |

The slow phase kept about 22 vCPUs busy (estimated from its median), against 29 at `850b86a`: it lost parallelism, and its CPU
cost was only 6% higher. Single runs cannot tell whether the host or that commit was the cause. Verifying shuffles and
computing shares took 5% and 4% longer than at `13a0cb1`, which is less than the spread of their CPU costs within one run.

## Demos of release 0.1.0

All nodes on one VM with 8 Zen 5 vCPUs, after the build; `taskset` selected 2 of them. Memory is the whole machine's peak use.
Every run passed its checks. Small demos are bound by the warm-up of their JVMs.

| `./mixvote demo` | vCPUs | Runs | Time | Memory |
| --- | --- | --- | --- | --- |
| Default | 2 | 2 | 118 and 144 s | 5.5 GiB |
| Default | 8 | 3 | 39–47 s | 4.9 GiB |
| `--mixers 40 --voters 2000` | 8 | 1 | 132 s | 11.8 GiB |
| `--voters 20000` | 8 | 1 | 63 s | 6.3 GiB |
| `--voters 200000` | 8 | 1 | 281 s | 16.0 GiB |

The baseline's `benchmark` did not wait for its vector kernels to be compiled and had a shorter warm-up, so the change of the step's cost above
is not a gain in arithmetic alone.
