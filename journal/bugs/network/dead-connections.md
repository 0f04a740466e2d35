# Connections to a machine that lost power

**Problem.** All replicas lost power during a shuffle's upload. They were back within seconds, but the mixer stalled until its
lease expired. A machine that loses power closes no connection, and a request that only awaits its response sends nothing that
the restarted machine could reset. Killing a process closes its sockets, so no scenario on one machine showed this.

| Option | Outcome |
| --- | --- |
| A shorter timeout for the relay's announcement | Not built: it fixes one request, and a large transfer needs the time |
| HTTP/2 pings | Not built: they miss HTTP/1.1, and defeat the idle timeouts |
| TCP keep-alive on every outgoing connection: a probe after 3 s of silence, and failure after 20 lost ones | Chosen |

**Measured** once on two VMs, with one pending request from each version to a server that never answers. After the server's
power loss the new client failed within a second; the old one was still waiting after 20 s.

**Question for several machines.** Does an election stall without keep-alive, and not with it, when the replicas' machine loses power
during the mixer's upload? Expected with keep-alive: the first lease is accepted, and no receipt is missing.

`demo --voters 50000 --rate 1000 --mixers 1 --addresses FILE` ran at `8548325`, and with only `SO_KEEPALIVE` turned off. The seven
replicas shared one VM with 8 cores and 50 Mbit/s. They were suspended once 1 MB had arrived under the lease, and then lost power.

| Keep-alive | Suspension to restart | First lease | Restart to logged shuffle | Close-to-tally |
| --- | --- | --- | --- | --- |
| On | 1.6 s | Accepted | 17.8 s | 46 s |
| On | 1.7 s | Accepted | 18.3 s | 46 s |
| Off | 1.5 s | Expired | 34.6 s | 44 s |
| Off | 13.1 s | Accepted | 23.5 s | 56 s |

Every tally was right, and no receipt was missing. Without keep-alive the upload ended 34 and 36 s after it began, which fits the
announcement's timeout of 30 s. In the last row the lease outlasted that, because an outage does not count as board uptime.

The guess that the tally would also come earlier was wrong here. Seven new JVMs on 8 cores spent the stall recomputing their lost
caches, which they must do before a verdict in either case.
