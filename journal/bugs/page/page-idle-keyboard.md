# Enter or Space on the idle warning cast the ballot

**Found by** a tester (model), in Chromium, with the focus on the cast button.

**Cause.** Any key removes the warning, and also reached the focused control.

**Fix.** An Enter or Space that is pressed while the warning is shown does nothing else, including its repetitions and its release.

**Not chosen.** Focusing the warning's button: its removal would lose the voter's position.

**Cost.** That one key is not typed.

**Test.** "a key that answers the idle warning does not cast the ballot" in `web/test/screens/sessions.ts`.
