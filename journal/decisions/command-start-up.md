# Starting a short command

**Problem.** `vote` and `receipt check` should end within a second, and took 2.3 to 3.1 s. A profile of `vote` on C1
alone has 2.5 s of CPU time, nearly all of it in loading and linking classes: 0.6 s for Jackson, 0.6 s for Vert.x and
Netty, 0.2 s for picocli and 0.6 s in the compiler. Cryptography takes under 0.1 s.

**Tried**, on 2 vCPUs of shared AMD EPYC VMs, beside an idle election's nodes. Wall time of both commands, 6 to 12 runs a row.

| Machine | Option | Time | Kept |
| --- | --- | --- | --- |
| A | The servers' options | 2.3-3.1 s | |
| A | C1 only, the serial collector, no incubator module (which disables the JDK's archived module graph) | 1.7-2.3 s | yes |
| A | That, with an ahead-of-time cache from a training run of `vote` | 0.8-1.2 s | no |
| B | The second row, with Vert.x and Jackson initialized on other threads and inline string concatenation | 1.1-1.6 s | yes |
| B | That, with a class-data archive that the first run writes | 2.6 s once, then 0.8-1.2 s | no |

The preloading of the fourth row needs a workaround for `System.err`, so it was later measured by itself: two packages ran
alternately on 2 vCPUs of a 32-vCPU EPYC machine, 12 times for each command. Medians and ranges:

| Command | Without preloading | With it |
| --- | --- | --- |
| `vote` | 1.48 s (1.19-1.62) | 1.12 s (0.92-1.29) |
| `receipt check` | 1.43 s (1.08-1.49) | 1.10 s (0.90-1.39) |

So it stays. Inline string concatenation was not measured by itself.

**Choice.** No cache. A shipped cache holds executable classes that nobody can check by rebuilding the package, in the
program that sees the vote. A local one needs a running election to train on, or doubles the first run, and a voter's
first run is usually the only one. The goal is missed by up to a factor of two. Meeting it needs a client without Vert.x
and Jackson, which would repeat the transport and the decoders.
