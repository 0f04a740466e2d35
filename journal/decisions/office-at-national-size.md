# The office's tools at 2^26 voters

**Problem.** A roll part was one array, copied three times, and its size limit overflowed an `int` from 52,000,000 voters. Its keys' length field exceeds 2^31 from 65,000,000.

## Roll parts

| Question | Options | Choice |
| --- | --- | --- |
| The format | A new one in chunks; or the same bytes | The same bytes, so one code path reads released files. The old and the new code gave equal parts for 20 and 1,100,000 voters |
| The secrets, which are needed before and after the keys' hash | Keep 32 bytes a voter; or derive them twice | Twice, in segments of 2^20. No secret reaches a file |
| Other registrars' keys | In memory, 33 bytes for each voter and registrar; or read twice | Twice. The second pass hashes them again: keys that change after their weights are known could cancel a registrar's |
| Checking the own part | Create it again; or only its proof | The proof, which is deterministic and covers the keys' hash. That saves a multiplication for each voter, and a second copy of the keys |

## The import had become several times slower

The manual said 4.8 s for 400,000 voters on 8 cores. It took 21 s and 54 CPU seconds on 3, because the address rules had since added regular expressions for every cell, and parsed a cell up to three times.
A table for folding Latin text, one parse for each cell and a shortcut for undamaged text cut 1,000,000 rows from 90 to 62 CPU seconds, with the profiler and the JIT compiler's share. They were not timed singly.
The rest is flat: no rule has more than 11% of the samples. At 40,000,000 a row costs 40 microseconds, 10.6 times the best total at 4,000,000. Reading and merging use one thread each, so more cores would leave about 5 minutes (estimated).

`participation export` ran out of 6 GiB at 40,000,000, in the election's state. With packed credentials and no ballots it takes 2.2 GiB; each ballot adds 110 bytes (calculated).
`participation check` keeps the envelopes in memory, about 240 bytes each. A merge join would remove its limit, but must repeat the list's order for ids with separators, and a mistake there counts a voter twice.

## The dress rehearsal's p99

A run with 9 processes on 3 cores had a median of 116 ms and a p99 of 54 s. The first guess, rate-limited revotes, was wrong: no history has a rate-limited request.

Latency by the scheduled time of the cast, with 4 replicas, 4 mixers and 150,000 voters at 1,500 a second, on 16 shared cores:

| Seconds | 0–10 | 10–20 | 20–30 | 30–40 | 50–60 | 70–80 | 100–110 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median, ms | 8,240 | 5,289 | 142 | 127 | 88 | 51 | 36 |
| p99, ms | 12,597 | 10,934 | 2,671 | 276 | 640 | 134 | 71 |

The whole run had a median of 87 ms and a p99 of 10.6 s, and every request succeeded at once. In another run the JIT compilers took 108 of the 266 CPU seconds of the first 30 s.
On 3 cores that other work also used, the board saved 17 ballots a second at first and about 1,000 after 150 s; requests timed out, and the p99 was 170 s.
So the open-loop load starts on cold JVMs, and the backlog drains only at the spare capacity. The original run's history was not kept, so this explains it only by its pattern.
Nothing was changed: real polls open on cold replicas too, and a ramp would hide that from the operators.

## Users' files

A script that saves a sample again as people and spreadsheets do wrote 286 forms of the voter list, the change list, the envelopes, the reprint list, the translation and the election file.
A change with a final period or in full-width letters was an invalid row, and an unknown language was counted once for each Unicode form. Both are fixed. Every refusal names its cause.
