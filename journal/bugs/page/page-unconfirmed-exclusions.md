# The public page showed one replica's turnout and exclusions as final

**Found by** a tester (model), by reading.

**Symptom.** In a finished election with 41 voters' ballots, one of four status documents was altered. The page showed "49 of 50 voters" and an
honest mixer as excluded, and asked no replica again.

**Cause.** The f + 1 replicas had to agree only on the phase, the times and the result. A faulty one gets its document selected
through its board time.

**Fix.** From the close on, they must also agree on the turnout and on who is excluded, since an embargo can show these for days. With the result,
they must agree on the trustees' states and the whole cascade. After the outcome the log admits no trustee's entry but shares and accusations, which
change none of these, so finished logs of any length agree.

**Not confirmed.** The turnout's history and the board time, which can differ between honest replicas.

**Cost.** One more confirmation for each exclusion.

**Test.** "f replicas cannot show a false …" and "any f + 1 finished logs of different lengths show the result" in `web/test/requests.test.ts`.

A second tester (model) made one replica hide all shuffles during an embargo. The steps are now confirmed from the seal on ("sealed cascade" in `requests.test.ts`).
