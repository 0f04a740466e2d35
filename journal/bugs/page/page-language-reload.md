# A reload lost the letter's language

**Found by** a tester (model), in Chromium.

**Cause.** The page removes a letter's parameters from the address as it starts, and kept `lang` only in memory.

**Fix.** The tab keeps it in `sessionStorage` until Finish. Leaving it in the address would lose it at the next link to another section.

A second tester (model) found that the first letter's tab kept it past Finish in another tab; that now deletes it too.
That failed for a reloaded tab, which has no session to end, so Finish is also announced on a `BroadcastChannel`.

**Cost.** None.

**Test.** "a reload keeps the letter's language" and "Finish in another tab deletes a reloaded tab's letter language" in `web/test/screens/sessions.ts`.
