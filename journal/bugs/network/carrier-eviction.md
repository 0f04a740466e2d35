# A full listener closed the new connections of voters behind a carrier's NAT

**Found by** a review (model) of the eviction rule, during the search for [lost connections at the peak](../../decisions/peak-connection-rate.md).

**Run.** One replica with 3 cores and 5,000 descriptors, which allow 2,864 connections, served 600 page loads a second, each on a new TLS connection that stayed open.
A tenth came from two /24 networks with 16 addresses each. Chromium loaded the real page from one of those addresses. Each figure is from one run of 30 s.

| | Failed requests of 18,000 generated voters | Failed loads in Chromium |
| --- | --- | --- |
| Before | 166, and 696 with a slower generator | 6 of 13, and 5 of 11 |
| After | 0 and 0 | 0 of 18, twice |

Without the shared networks, the old rule failed 1 request of 12,000 voters. Chromium does not repeat a page load whose new connection is reset.

**Cause.** A full listener always evicted from the heaviest network. Browsers leave connections open, so at a peak thousands of networks hold one idle connection
each, and any network with two is the heaviest. A carrier lost each connection as soon as its next voter arrived, while others had been idle for seconds.
Its handshakes and requests in flight were evicted too, above 8 and 16.

**Fix.** While half of the connections are idle and no network holds over 1/32 of the limit in any state, the longest idle connection is evicted. Otherwise the old rule applies.
Rejected without a run: larger allowances alone, with which a few busy networks could leave only the newest voter's connection idle.

**Cost.** A network can hold 1/32 of the connections in each state before it loses its own. So about a dozen networks can shorten the time for which others' connections may stay idle,
down to the time in which they use half of the listener's connections once. A carrier still loses first while under half of the connections are idle.

**Test.** `ConnectionEvictionTest#carrierKeepsItsNewConnectionsWhileOthersHaveLongBeenIdle` failed in all three states.
