# The second verifier streams, and merges nothing

**Problem.** It held each list as point objects in one worker, and each ballot as strings in a `Map`, so it refused more than 250,000 voters.
The goal is 4,000,000 ballots and 40 shuffles within two hours on 32 cores, which is 230,000 core-seconds.

**Decision.** A task gets 16,384 ballots of a step's input and output, and returns their part of `list.sum`. The state lives in typed arrays.
No Bayer-Groth equation is merged with another, so this verifier has no weights that could be wrong, and a failure needs no second pass.

| Option | Cost for each ballot and shuffle | Outcome |
| --- | --- | --- |
| Each step by itself | 440 to 470 µs for `list.sum` alone, 565 µs in all (measured) | Chosen: 94,000 core-seconds for the goal's size |
| Decode each list once for both of its steps | 60 µs less (calculated from 29 µs a point) | Not built |
| Merged runs | About half (calculated) | Not built: it would share the audit's riskiest idea |
| A young generation of 128 MiB | 530 to 550 µs for `list.sum` | Slower. The guess that garbage collection limits BigInt arithmetic was wrong |

The measured run is in `docs/performance.md`. Its archive came from the tests' `ProvingTrustees` and `TestArchive`. With 100,000 voters, the
same run took 114 s and 579 MiB, so time grew 9.3-fold. The main thread replays an entry in 35 µs, which is 160 s that more cores do not shorten.
More than 2 threads have not been measured.

**A mistake.** The first version read each list three times: as an output, as an input and for the step `blobs`. A mirror that admits 30 requests
a minute then took 185 s for 11 ballots. With a cache of 64 MiB and a record of the verified chunks, it takes 62 s. Lists beyond the cache are read twice.

**Why it matters.** With half of `list.sum` skipped in the one class that trustees and `audit` share, both accepted a false shuffle, and the history checker did not
(`PlantedBayerGrothBugTest`).
