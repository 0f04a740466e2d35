# A short outage across the close lost a pending postponement

**Found by** a tester (model), on real processes. `postpone submit` said that the postponement takes effect if the board returns before the new
closing time. The board returned after less than 40 s, closed the polls and counted.

**Cause.** A block starts with its tick. Only a longer outage suspends the polls, so that tick closed them before any entry could follow.

**Fix.** A leader that has stored the postponement proposes it after a tick 1 ms later than the last. A replica that has stored it refuses a
closing tick, so one holder suffices if its vote is needed, and f + 1 always do. Such logs were valid before, so no format changes.

**Rejected.** A lower outage threshold: f replicas could then suspend the polls. Putting stored postponements in the mempool during the outage:
the tick still precedes them, and an earlier one would void a later one with its sequence number.

**Limit.** A closing block that a quorum prepared before the outage may have been decided, so it stands. A second tester (model) lost a postponement that only two
replicas held. No rule can prevent that, since the other five are a quorum that need not hear of it, so `submit` now promises nothing below f + 1 holders
(`OutageCommandTest`).

**Cost.** One tick for each signed postponement can be further than the skew behind the clocks. Leaders without the postponement lose their round.

**Test.** `DuePostponementsTest`.
