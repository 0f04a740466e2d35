# One replica could make the commands report a wrong election id

**Found by** a tester (model): with another manifest at one of seven sources, and a 5 s outage of the others, `receipt check` exited 1 at once.

**Cause.** `ManifestFetcher` gave up once every URL had failed for any reason and one had served another manifest.

**Fix.** As on the page, that takes a majority of the URLs. Otherwise it retries until the timeout, and then names each URL's failure.

**Cost.** While half of the replicas or more are down, a mistyped id is reported only at the timeout.

**Test.** `VoterClientTest#otherManifestOfOneReplicaDoesNotEndTheRetries`.
