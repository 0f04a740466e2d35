# Fault tests that were changed after failing

**Found by** a review (model). Judged by a model that made none of the changes.

| Change | Verdict | Now |
| --- | --- | --- |
| The flood of block requests ends at the outcome | Weaker: an honest node that lagged recovered without the flood. The original was wrong only for the senders, whose flood replaces their own requests | All other nodes must recover under the flood. It then ends, and the senders get the rest of the same 60 s. The scenario passed on 4 cores |
| The rehearsal's stall timeout grew by 8 clock skews | Weaker: a small scenario could stand still for 216 s instead of 176 s | Scenarios have the earlier timeout. The default of `rehearse` is no test's limit |
| `one-mixer-too-many-gone` keeps two mixers down 20 s longer | As strict. The grace grew by the same 20 s, so each returns as long after it as before. The 20 s between the returns, in which the cascade must be sealed, and all expectations are equal. One run with the original times passed too | Unchanged |
| `StripePlanTest` allows 1.33 copies instead of 1.25 | Not weaker: 1.25 was a guess that no commit had and no document promises. The plan is deterministic at 1.29, and the regression that the test guards gives over 2 | Unchanged |
| `HistoryCheckerTest` excludes five checks | Not weaker: all five were new, and `EntryCheckerTest` makes each fire. But two had a second cause without a test: an extension without a quorum, and an unlogged share under the embargo | Both have a test |
| The sample `voided-steps` also expects `verdict.false` of replicas 0 and 1 | Stricter, and right. Its script always had them accept mixer 2's shuffle, which drops a ballot from an input that decodes. The findings are compared exactly | Unchanged |
