# `vote` cast the wrong choice for an ambiguous answer

**Found by** a tester (model), on real processes. With the choices `1: 3`, `2: 5` and `3: 7`, the answer `3` was counted for 7.

**Cause.** `VoterInput.parseAnswer` compared texts only if no id matched. The page has radio buttons, and workload files have only ids.

**Fix.** Ids and texts are compared together. A choice's id and text can both be ambiguous, so its listed line, `ID: TEXT`, is accepted too.

**Cost.** A script that passes such an id is refused, and must pass the line.

**Test.** `VoterInputTest#refusesAnIdThatIsTheTextOfAnotherChoice`.
