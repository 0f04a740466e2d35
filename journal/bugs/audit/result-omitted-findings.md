# `audit --result` accepted omitted findings for a manifest of version 3

**Found by** a tester (model), by reading.

**Symptom.** A `result.json` from which a finding of `plaintexts.mismatch` was deleted passed as an export from before release 0.2.0,
although no such release can read the election's manifest.

**Cause.** The allowance for earlier exports looked only at the number of findings.

**Fix.** It applies only to manifests of version 1 and 2.

**Cost.** None. For those two versions, an earlier export still cannot be told from a shortened one, and the check says what the file lacks.

**Test.** `PublishedResultTest#requiresEveryFindingForAManifestOfVersion3`.
