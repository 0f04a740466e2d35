# A reader took its own hedge delays for a slow link

**Found by** a tester (model): with 6 of 7 mirrors trickling, `archive` was slower than before hedging adapted to the link.

**Cause.** A congestion lasted from the (f + 1)th concurrent call until the response, which includes the delays before later calls.
It became the next hedge delay, so the delay grew to 30 s for each slow source.

**Fix.** A congestion lasts no longer than the successful call.

With six stalling mirrors and one intact one on two busy cores, a small archive took 53 and 53 s, against 84 and 136 s. The order of sources is random.

**Cost.** None by reading: on a slow link the successful call is slow too. That was not measured again.

**Test.** `ServerPoolTest#fastResponseAfterManyHedgeDelaysIsNoCongestion`.
