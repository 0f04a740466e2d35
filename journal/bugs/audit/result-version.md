# A false result file passed as version 1

**Found by** a tester (model), on real processes.

**Symptom.** `audit --result` said "agrees with the board" for a file with a false outcome, voter count and facts, once the file
named `format_version` 1 and carried the board's checkpoint.

**Cause.** For version 1, both documents were reduced to their shared keys, so the file chose which of its keys were compared.
`checkpoint_signers` and `misconduct` were never compared, and any earlier checkpoint passed.

**Fix.** The published file is never reduced. The audit builds the version 1 export at the file's checkpoint and compares every
key. It does so only for what 0.1.0 could export: a version 1 manifest with a tally, at a checkpoint that has the result. Every
published finding needs a proven one with the same author and log entry, and a finding of a kind that 0.1.0 listed must be there.

**Rejected.** Comparing the explanations of version 1 findings: that needs every message of 0.1.0. The check's detail says that
they are not compared, and the report prints the audit's own.

**Cost.** None for files that were exported.

**Test.** `PublishedResultTest`; `AuditorCommandsTest` has the file that 0.1.0 wrote.
