# Waiting pages prolonged an outage

**Found by** a developer (model), in a load test with modelled browsers: after the replicas had restarted, the waiting voters' connection attempts delayed the recovery.

**Cause.** A page retried every failed replica on its own timer, so each waiting voter sent seven requests every 4 to 6 s.

**Fix.** The failed replicas of a query share one schedule, with one retry in that time for each answer that the query needs. The first request to each replica, and
the retries of those that answered, are as before.

**Cost.** After an outage a cast waits up to 6 s more for each replica that is still down and comes first. The load test was not repeated with this change.

**Test.** "a cast during an outage retries one replica at a time" in `web/test/requests.test.ts` failed before.
