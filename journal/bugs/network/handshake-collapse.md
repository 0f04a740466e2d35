# One pause of a replica stopped its handshakes while the load lasted

**Found by** a tester (model): 5,000 descriptors, 450 page loads a second for 60 s, handshakes of 1 s, and one SIGSTOP. No page loaded in the last 30 s. Release 0.2.0 did the same.

**Cause.** A full table evicted its oldest handshake. Once retries raised arrivals above the limit divided by the handshake time, each was closed before it finished, and was retried.

**Fix.** Only the newer half is evicted, so the older half finishes at any arrival rate. Refusing new connections instead would let stalled handshakes exclude everyone.

**Rerun,** once each, with 27,000 voters. Unlike the tester's runs, these had four replicas, and the first shared its cores with a build.

| Pause | Gave up before | Gave up after | Failed requests after the pause |
| --- | --- | --- | --- |
| 5 s | 14,792 | 1 | ended within 15 s |
| 8 s | 16,528 | 1,459 | fell from 10,513 to 2,797 in 10 s, but had not ended with the load |
| 8 s, a tenth behind carriers | not run | 924 | fell from 6,977 to 1,557 in 10 s, likewise |

In all three, pages loaded at about the offered rate or above from 20 s on. The last run also had 6,688 evictions for `connection_limit`, whose rule is unchanged.

**Cost.** By calculation, a flood from thousands of networks displaces a handshake after half as many connections: 4,096 instead of 8,192.

**Test.** `HandshakeLimitTest#retriesOfABurstCease` failed before, for 1, 50 and unlimited networks.

**Open.** A second tester (model) measured that cost, twice, with 900 silent connections a second. From many networks, 9 and 6 of 1,000 voters with handshakes of 1 s gave up; none did before.
From one address, 271 and 50 handshakes of 4 s failed for 3,000 voters, and nobody gave up. By reading, that address's handshakes in the older half can no longer be evicted.
The fix stays, because the collapse needed no attacker.
`HandshakeLimitTest#stalledHandshakesAreEvictedBeforeThoseOfVoters` and `#slowHandshakeSurvivesAFloodFromManyNetworks` show both cases, and are expected to fail.

**Since then,** [admission](../../decisions/voter-overload.md) tells silent connections from started handshakes, and both tests pass. The run with a pause was not repeated.
