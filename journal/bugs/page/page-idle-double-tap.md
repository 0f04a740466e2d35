# A double tap on the idle warning cast the ballot

**Found by** a tester (model), in Chromium, at one of seven screen sizes.

**Cause.** The warning covered the review's cast button, and the first tap removed it. Only a new screen blocked a repeated tap.

**Fix.** The warning's removal blocks it too.

**Cost.** None.

**Test.** "a repeated tap on the idle warning does not reach the review" in `web/test/screens/sessions.ts`.
