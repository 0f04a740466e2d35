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
power loss the new client failed within a second; the old one was still waiting after 20 s. The election was not repeated, so
the cause of its stall is inferred from the code.

**Question for several machines.** Does an election stall without keep-alive, and not with it, when the replicas' machine loses power
during the mixer's upload? Expected with keep-alive: the first lease is accepted, and no receipt is missing.
