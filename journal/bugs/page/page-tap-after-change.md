# A tap 0.7 s after "Change" can be absorbed

**Found by** a tester (model), in one of six combinations at each of five screen heights.

**Symptom.** A choice lay within 48 px of the tap on "Change". A tap on it 0.7 s later did nothing, and the old answer stayed selected.

**Unchanged, by design.** This is the rule that the last tap's position is inactive for 1.5 s after a screen change. Neither position nor time
tells this tap from a repeated one on "Change", which would select an answer that the voter never chose. Repeated taps
0.8 s apart are why the [overlay](../../decisions/voter-state.md) replaced the click count. The question and then the review show the unchanged answer before anything is cast.

**Test.** "a repeated tap does nothing on the next screen" in `web/test/screens/sessions.ts` requires that a tap after 0.8 s is absorbed.
