# The public page named the wrong winner if a choice had the id `prototype`

**Found by** a tester (model), in Chromium on a real election: the certified 21 to 4 was shown as 0 to 4.

**Cause.** Valibot's `record` drops the keys `prototype`, `constructor` and `__proto__`, and the chart shows a missing total as 0.

**Fix.** The status decoder validates the tally as a list of entries, so every id survives. The second verifier builds its tally with
`Object.fromEntries`, which has no such exception.

**Cost.** None. **Test.** "the result counts choices whose ids are properties of every object" in `web/test/screens/watching.ts`.
