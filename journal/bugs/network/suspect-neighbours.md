# A flood refused the first ballots of its whole network

**Found by** a tester (model). Beside a flood from one address and one invalid ballot from a second, 11 to 14 of 20 first ballots of that /24 got 503.

**Cause.** [Suspecting a network](suspect-networks.md) put its voters into the queue that the flood had filled, and a full queue refused by network.

**Fix.** In each full verification queue, a ballot displaces one of a heavier client. In two reruns, 40 of 40 got status 200.

**Cost.** A heavy client's ballot can get 503 after it has waited. By reading, a flood with one ballot for each of 256 clients of a /48 still fills that network's share.

**Test.** `BallotVerificationQueueTest#ballotFromASuspectNetworkDisplacesOneOfAFlood` failed before.
