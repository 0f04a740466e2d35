# One network without a credential stopped all revotes

**Found by** a tester (model), on real processes. Each address of one /24 in turn sent 600 ballots with an invalid signature. Every revote of another network waited 20 s and got 503.
From the /64s of one /48, over 21,000 ballots stayed pending, so receipt lookups and downloads were refused too. The same flood from one address did no harm.

**Cause.** Unverified first ballots precede revotes unless their client is suspect, and suspicion applied to one address. A network has more addresses than a replica can rule out in 60 s.

**Fix.** A second suspect client makes its whole network suspect, until the network has sent no invalid ballot for 60 s. Suspecting it at the first would let one subscriber fill the queue of all neighbours.

**Rerun,** once each, on 6 cores instead of the tester's 3. Beside 190,800 invalid ballots from the /24, 21 of 21 revotes were saved within 0.3 s.
Beside the /48, at most 264 ballots were pending, and 17 of 17 probes got their revote, receipt and tile.

**Cost.** Two senders of invalid ballots give every voter of their network the lowest priority and a queue of 256. By calculation, a hundred or more networks that each send
one batch a minute can still delay revotes on a slow replica.

**Test.** `BallotVerificationQueueTest#networkThatChangesItsAddressDelaysNoRevoteAndKeepsFewBallotsPending` failed before.
