# An outage of the board omitted a running mixer

**Found by** a tester (model), on real processes.

**How it showed.** The replicas waited for a mixer that sent heartbeats while it replayed the log. Their network failed for 35 s. Within 2 s of its return all
posted `Ready`, and the list was sealed without that mixer.

**Cause.** `MixerExtensions` counted the replica's own outage in a heartbeat's age, and the first view arrived before the first heartbeat.

**Fix.** A gap between views renews the heartbeats that were recent at its start, by the rule that restarts a turn. Subtracting the gap would not be enough, since
a mixer's connections need time to recover. Renewing after every short gap would let slow leaders spend each dead mixer's whole budget.
In the tester's case on processes, all four mixers then shuffled.

**Cost.** A mixer that dies around an outage is awaited for one more heartbeat timeout.

**Two related leads**, which a tester (model) found by reading, need no change of the code.

| Lead | Finding |
| --- | --- |
| After one restart of a turn, `TurnTimer` counts gaps of up to 13 s against the holder | True, because f leaders can cause them. An elapsed turn does not expire while the holder's heartbeats arrive, and its last turn needs 30 s without any |
| A replica's restart resets a mixer's budget | True, and now documented. It only lengthens that replica's wait |

**Tests.** `MixerExtensionsTest.outageOfTheBoardRenewsARecentHeartbeat` and `stallingLeadersRenewAHeartbeatOnlyOnce`.
