# The page could show only one translation of each base language

**Found by** a tester (model), in Chromium: with `zh-Hans` and `zh-Hant`, every reader got the first.

**Cause.** The menu and the choice of text compared only the part of a tag before the first dash.

**Fix.** The menu lists each variant of a language that has several. A preferred tag selects the equal one, then one with the same likely script
and region, then the same script.

**Cost.** None. **Test.** "each variant of a language can be shown" in `web/test/screens/sessions.ts`.
