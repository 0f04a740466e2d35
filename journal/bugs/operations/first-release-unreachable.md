# A node of 0.1.0 shows as unreachable

**Found by** a tester (model), and repeated with a mixer of 0.1.0 beside a present replica.

**Cause.** Its certificate names no election, so the TLS handshake fails before it can state its release.

**Not changed.** The status is true: no node can reach it, and the margins count it as missing. A release inferred from a
refused certificate would be unauthenticated. `preflight` names the cause, and the runbook now lists the symptom.

**Test.** `FirstReleasePeerTest#nodeOfTheFirstReleaseIsNotReportedAsUnreachable` is expected to fail. It probes a mock listener with that
release's certificate.
