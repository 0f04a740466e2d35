# A state file hung a follower and broke an archive

**Found by** a tester (model), on real processes.

**Symptoms.** `audit --follow --state-file` never ended on a finished mirror that was three entries shorter than the state
file's log. `audit ARCHIVE --state-file ARCHIVE/state.json` created a file that failed every later audit of the archive.

**Causes.** A shorter log was a failed read, which a follower retries without limit, and nothing looked at its entries. The
state file's path was not checked.

**Fix.** The audit applies a shorter log's entries without recording them. If they reach the outcome, it refuses with
`audit.state`; otherwise a follower waits. Each later log must extend those entries and the state file's checkpoint. Commands
refuse an output path inside an archive, also through a symbolic link.

**Rejected.** Accepting the shorter log: without the missing entries, nothing shows that it is a prefix of the recorded one.

**Cost.** A shorter log is refused after its replay, not at once.

**Tests.** `MirrorTest.resumedFollowerWaitsForAShorterLogOnlyUntilItsOutcome` and
`AuditorCommandsTest.outputInsideAnArchiveIsRefused`.
