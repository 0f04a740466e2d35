# A timely verdict could fire a critical alert

**Found by** a tester (model), by reading.

**Cause.** During the cascade only the lease's holder was on schedule. In an election with long turns, each replica that verified a shuffle for 30 s fired `TrusteeAwaited`.

**Fix.** An awaited verdict is on schedule for the duration of a first turn, which is sized for a shuffle and its verification.

**Test.** `ElectionMetricsTest.awaitedVerdictIsLateOnlyAfterTheDurationOfALease`.
