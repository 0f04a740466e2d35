# Two manifest versions, one set of rules

**Problem.** Four state rules had to change, but a stored election must run and verify under the rules that its id pins. The
manifest is re-encoded and compared byte for byte, so a new field breaks every stored one. A stricter range check does too: the
0.1.0 fixture has `maximum_tick_gap_ms` 3,000.

| Option | Judgement |
| --- | --- |
| A second document type and a second fold | Not built. Three implementations (Java, TypeScript, history checker) would each have two folds |
| Optional keys in version 1, with no new version | Not built. Officials could omit a key and get the old, unsafe rule, and a 0.1.0 voting page would accept the manifest |
| One optional `rules` object whose presence is the version, and one derived `ElectionRules` | Chosen. Two booleans remain; the rest are numbers, such as an infinite outage threshold |

A draft records the version, so a stored draft still yields its stored manifest.

**The counter.** Checking that a plaintext has the first counter costs a square root for each smaller counter, one on average.
Most ballots share a few plaintexts, so `AnswerCodec` remembers up to 65,536 canonical ones. This was not timed. A marked ballot
is now invalid, but its plaintext is still published: only a validity proof would remove that.
