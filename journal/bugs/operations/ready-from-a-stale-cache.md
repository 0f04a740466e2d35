# An outdated status document passed as ready

**Found by** a tester (model), by reading: a cache such as nginx can serve an old status while a request to a stalled replica hangs.

**Cause.** `status --require-ready` believed the document's own claim that its tick was recent.

**Fix.** Before the outcome, it also compares that tick with the local clock, with the bound of `/readyz`. A nonce in the query would not work: a cache may ignore queries.

**Cost.** It exits 1 on a machine whose clock is further ahead than that bound. The message names the clock.

**Test.** `StatusReportTest.outdatedDocumentOfAReadyReplicaIsNotReady`.
