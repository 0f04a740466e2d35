# A stateless verifier, and a pipeline for trustees

**Problem.** `TranscriptVerifier` was also the trustees' scheduler. Its package had 15 caches, ten of them on the shuffle path, with
no stated lock order, and duties depended on their sizes. No shipped method checked one logged shuffle as the specification does.
If deferred sums failed and each shuffle then passed by itself, the failure was dropped.

**Decision.** `CascadeChecker` has three implementations: the plain `CascadeVerifier`, the audit's `BatchChecker` and the trustees'
`CascadePipeline`. `CheckerAgreementTest` compares them on random cascades. Nothing here was timed; an honest step computes the same
sums in the same threads as before.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Who owns the deferral | One monitor, which the duty that needs a finding takes | A dedicated thread with futures: a replica's verdict would queue behind a late commitment's verification, and a failed future needs its own retry rules |
| Who owns a decoded list | The step that produced it; `StepTable` releases it by rule | A cache by list hash: a holder could announce another list's hash and block its readers |
| Merged equations fail | Check the newest step by itself. If it passes, check each deferred step with the plain verifier, and raise an alarm if none fails | Check only the deferred sums, as before. That takes at most three sums instead of six, but a verdict then rests on the merged form alone. Only a lagging trustee pays, and only for an invalid shuffle |
