# `extend-embargo propose` ignored earlier extensions

- **Found by** a tester (model), on seven replicas.
- **Showed as** a refusal of a time five days after the current embargo, and as a proposal for an earlier time, which the board refused after five operators had signed it.
- **Cause.** The command computed the embargo from the manifest and the current close, because no replica reported it.
- **Fix.** It uses `embargo_time_ms` of the status document. If the replicas do not report that, it computes the time as before and says what it assumes.
- **Cost.** One more key in the status document, which earlier clients ignore.
- **Test.** `OutageCommandTest.embargoExtensionStartsFromThePreviousOne`.
