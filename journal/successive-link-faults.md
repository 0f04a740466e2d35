# Successive link faults omit a running mixer

**Open. Found by** a tester (model), in 2 of 2 runs on real processes. A slow mixer's links to three replicas failed for 35 s each, one after the other.
The list was sealed without it, 164 s after the close. The tally was right.

**Cause.** Each replica decides from its own heartbeats to post `Ready`, and neither that entry nor its shuffle expires. Observations from different times add up.

**Untried.** A replica could also wait while f + 1 peers report recent heartbeats, or withhold its shuffle once they resume.
