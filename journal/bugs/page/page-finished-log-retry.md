# The page queried a shorter finished log only once

**Found by** a model, by reading.

**Symptom.** With a simulated network, the device was offline for 0.5 s just as a receipt check turned to finished logs that end before the
receipt's checkpoint. The check then failed at its timeout, although every replica answered again.

**Cause.** That second query retries single replicas, but ends at once on an offline device. Its failed promise blocked another start.

**Fix.** After a failure, the next `behind_after_outcome` starts it again, within the lookup's unchanged timeout.

**Cost.** None.

**Test.** "the query of a shorter finished log is repeated after a lost connection" in `web/test/finished-board.test.ts`.
