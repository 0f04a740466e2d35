# Commands refused the link in a QR code

**Found by** a tester (model).

**Symptom.** `challenge` answered the link in a test ballot's QR code with "character 5 of the code is not a digit or a letter". `vote` did the same
for a letter's link, and `receipt check` took a receipt's link for a missing file. The page accepts all three.

**Cause.** Only the page extracted the code from the fragment.

**Fix.** `PageLinks` does so for the three commands. They never contact the link's host.

**Cost.** None.

**Test.** `VoterInputTest#takesTheCodeFromALettersLink`, and two tests in `web/test/browser/voting.ts` that give scanned links to the commands.
