# An outside check of Bayer-Groth shuffles

**Problem.** Verificatum's `vmnv` was the only check of a shuffle that shares no author with this project, and it cannot read a Bayer-Groth proof.

| Option | Why or why not |
| --- | --- |
| Log both proofs | Brings back the commitments, which were most of the 48 GB |
| The mixer derives the second proof's nonces from its key | Repeatable, but a change of the parameters or one flipped bit gives one mask two challenges. Nothing needs repeatable bytes here |
| **The mixer proves the logged output again, with fresh randomness** | Chosen. The witness derives from the key and the input's hash, so the key file and the archive suffice |

**A gap in the first plan.** The mixer's directory has its own copy of the key and both lists, so `vmnv` alone shows only that *some* shuffle is right.
Comparing neighbours' lists ties neither end to the board. `export verificatum --statements-only` therefore writes the lists from the audited archive, and
the auditor copies in the proof files by name: a `proofs/Ciphertexts01.bt` from the mixer would replace the output that `vmnv` reads.

A check of the decoded input's hash was written and removed. A wrong input gives a wrong output, whose id is checked before anything is written.

**Result.** `vmnv` 3.1.0, built as pure Java, accepted all 5 shuffles of a demo with 1,001 voters in that way, in 15 s each. It refused one with two
outputs swapped. The export has not run above 400,000 ballots.
