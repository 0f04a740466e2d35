# Small elections with the Bayer-Groth proof

**Question.** The proof has fixed costs, and its factors are computed after the close. Does the new default slow small elections down?

**Method.** `./mixvote demo --voters N`, with 7 replicas and 5 mixers on one otherwise idle machine of 32 AMD EPYC vCPUs. `240f5e81` and `f7b48a0c` ran
alternately, three times each. Every audit passed. Figures are medians and ranges.

| Voters | Figure | Terelius-Wikström | Bayer-Groth |
| --- | --- | --- | --- |
| 10,000 | Close-to-tally, s | 4.3 (4.2 to 4.9) | 5.2 (5.0 to 5.2) |
| | Before the opening, s | 9.6 (9.6 to 12.1) | 6.1 (5.8 to 6.8) |
| | Cast p99, ms | 1,072 (726 to 1,113) | 1,154 (1,153 to 1,157) |
| 100,000 | Close-to-tally, s | 12.4 (12.3 to 13.1) | 11.5 (11.3 to 12.0) |
| | Before the opening, s | 26.1 (24.9 to 28.9) | 9.2 (9.1 to 9.7) |
| | Cast p99, ms | 359 (250 to 384) | 575 (555 to 582) |
| Both | CPU seconds | 2,662 (2,579 to 2,811) | 2,061 (2,025 to 2,075) |

**Worse.** 10,000 ballots close 0.9 s later, and the cast p99 of 100,000 rose by 0.2 s. Neither was profiled. The p99 falls in the first seconds of casting (guessed),
which now follow a shorter warm-up of the JVMs.

On 4 cores, the default demo's 17 s were 10.7 s from the first decoded input to the last tally step. The rest probably belongs to the casts, which were 4 s late at the median.
