# Hedging in the Java client

## Problem

With one replica capped at 25 Mbit/s, 3,085 casts waited 6 to 20 s while the others answered in 0.23 s. With two capped followers,
those still got 26% of the casts. A replica that answered any query got four hedge delays of up to 5 s for each other one, and any
valid reply, however late, made it healthy again.

## Design

| Rule | Reason |
| --- | --- |
| Hedge on the request's own age, after 1.5 times the mean latency | At 230 ms a cast, two slow replicas in a row cost 2 × 350 + 230 = 930 ms. The earlier factor of 3 with doubling gives 2,300 ms |
| Separate means for lookups and casts, with capped samples | Fast lookups would make every cast of a loaded board overdue |
| Only a timely reply after a probe interval restores a replica, and the interval doubles | A capped link is fast while idle, so it passes each probe and is then overloaded again |
| A probe is an additional request | No voter waits for it |
| Avoid at most f replicas | On a board that is slow everywhere, all load would move to the last unmarked one |
| A lookup steers only the next cast | A lasting preference would keep a shared client on three replicas |

The limit of 256 hedged queries stays. A budget proportional to the request rate was not built: at the onset of a fault, 2/7 of
all casts need a hedge at once.

## Evidence

Only simulated time, in `ReplicaPoolTest`, at 2,000 casts a second; the rules were not measured apart. With two replicas at 0.6, 2.5
or 19 s, every cast takes under 1 s, and none waits after the first 5 s. With all replicas at 2 s, hedges add under 10% of requests.
