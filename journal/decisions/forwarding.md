# Forwarding pending entries

**Problem.** With 20,000 entries pending and the leader stopped, seven replicas in one JVM on an overloaded 2-core machine
did not log them in 120 s. In a second run, the board was still at the same height after 20 s, with links timing out.

**Cause.** Against censorship, every replica sent every aged entry to every peer every 2 s, entries received from peers
included. That is up to 42 copies of the backlog, 230 MB every 2 s, queued ahead of the votes that would have cleared it.

| Option | Outcome |
| --- | --- |
| Send only when the socket's write queue is short | Not built: the kernel's buffers hide several MB from the sender |
| Broadcast only the oldest entries | Not built: followers could not tell that a full block holds older entries |
| Broadcast once, from the origin; at most a block's worth for each height and leader; retransmit the oldest 128 | Chosen. The same test passed, in 60 s at a load average of about 50 |
