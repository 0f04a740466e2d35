# Warming up the vector kernels

**Problem.** A demo starts up to 48 JVMs on 2 cores, and each works on a few thousand points. Uncompiled vector code is
40-80 times slower than compiled, and compiling all kernels cost 2.2-3.7 s of process CPU time in most runs on Zen 5 and
Zen 3, JVM start included.

**Options.**

| Option | Cost |
| --- | --- |
| Compile everything at start | about 3 s in every process, more than a minute for the large demo (extrapolated) |
| Run the vector kernels cold | the same, and the first ballots wait on boxed code |
| Scalar twins first, each vector kernel compiled once it would have paid for itself | at most about twice the better of never and at once |

The generator writes both twins from one description, so the third option adds no second arithmetic. Indicative ns per
element on the Zen 5 vCPU:

| Kernel | Scalar | Vector |
| --- | --- | --- |
| Multiply | 40 | 3.4-4.2 |
| Square | 27 | 2.8-3.6 |
| Subtract | 7.9 | 1.3 |
| Unpack | 5.9 | 0.8 |
| Pack | 14 | 1.8 |

The multiplication is compiled first, after about 0.3 s of scalar work, and then also squares. The dedicated squaring
takes about 0.5 s to compile and saves under 1 ns, so it waits for about 1,000,000 decompressions. The thresholds follow
from these figures and were not tuned on a whole demo.

**What failed.** The first version activated a vector kernel once it outran its twin. That can be true too early, while
the twin is itself interpreted, and the margin was thin for the cheapest kernel (0.8 against 1.0 ns). The thread's
allocation counter is exact: a kernel stops allocating when no vector is boxed. It also keeps any JVM that cannot
intrinsify an operation on the scalar twin.

**Result.** Process CPU seconds on Zen 3 for rounds of encoding, decoding and two multi-scalar multiplications of 2,000
points, from a cold JVM:

| Rounds | Scalar only (one run) | Tiered (three runs) |
| --- | --- | --- |
| 1 | 0.9 | 0.8-0.9 |
| 25 | 4.6 | 4.6-5.0 |
| 200 | 19.5 | 11.1-11.9 |

**After the change of limbs** (commit ee319bb against 1bc2a08), three runs each on 8 Zen 5 vCPUs: 1.1 s against 1.0 for
one round, 5.5-5.8 against 5.5-5.9 for 25, and 13.0-13.8 against 11.9-12.1 for 200. The last difference was not profiled.
The fused subtractions have kernels of their own, which wait for about 130,000,000 additions. Reading the JVM's options
to choose a layout costs every process about 30 ms.
