# `OverloadTest` failed now and then

**Found by** that test, once on 2 cores: a request of the flood ended with "Stream was closed".

**Cause.** With eight copies on five cores, 2 of 16 runs failed. In exactly those two, the replica had revoked the flooder's unread ranges of
credentials, which closes their connections. That is the documented rule for a heavy client that reads slowly. The test assumed that its
flooder always has the CPU to read.

**Fix.** The test accepts a lost connection only if the replica has counted a slow transfer, and then allows the refusal counters to include the lost
responses. Without one, its assertions are as before. Its load and its demands on the voters' ballots are unchanged.

**Cost.** None.

**No exact count.** One abort excuses any number of lost requests, because it fails all that are on its connection, and scheduling decides which those are.
Giving the ranges their own connections would change the load. In 16 runs on 2 busy cores there was no abort, so the exact assertions applied.
