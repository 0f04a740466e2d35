# A planted bug that two mixers showed

**Problem.** `PlantedBayerGrothBugTest` failed once on overloaded cores: the checker reported reused factors twice, and the test expected it once.

**Cause.** Mixer 1 is paused for 15 s from the start of voting, and mixer 0 is killed after its upload. If voting outlasts the pause, mixer 1 shuffles the announced list and sends its output ahead.
That list is never logged, so it shuffles a second input too, and the planted bug makes it reuse its factors. With a pause of 1.5 s the checker named both mixers. Both reports are true.

**Fix.** The test requires the report for mixer 0, and allows no other kind of violation.
