# What one replica can cost the others

**Problem.** Frames were decoded on a shared thread before any quota applied, and a one-byte entry costs about as much as a ballot. Forwarded
entries were shared by count, so 512 invalid deals held everyone's batch. Reading the rest of the board showed more of the kind: unlimited
forged signatures on the consensus thread, handshakes on the links' event loop, and a flood ahead of a follower's own entries to the leader.

| Option, analysed on paper | Outcome |
| --- | --- |
| A decoding thread for each peer | Not built: it isolates, but leaves the allocation unbounded and adds a thread switch to every vote |
| Charge a frame's worst case, decode, refund the rest | Chosen. Pausing the socket loses no frame, which the preview codec needs |
| Charge peers the measured time on the consensus thread | Not built: fsyncs and preemption would be charged to honest peers |
| Mute a peer after one bad signature | Not enough: a proposal can be unjustified with five valid ones. Checks have a budget instead |
| One batch, shared by bytes | Not enough: two flooders with valid proofs still add 1,024 ballots to each honest entry's wait |
| Small batches on one thread, the backlog on another | Chosen: the wait is two shares of 64 for each flooder |
| Penalize entries that the state rejects | Not built: honest followers pass those on, and at the close all pending ballots become such |

Limiting what a follower passes on had a consequence: a faulty origin could make valid entries overdue before the leader had them. So an entry
is overdue only after this replica has sent it.

**On real processes**, with all ten nodes and the load on four slow cores, one run each and the earlier round timer: invalid deals passed, but
receipts paused for 5.6 s under tiny entries, and for 7.9 s under unlisted ballots, forged votes and block requests. The limit is 4 s.
Reading showed an amplification: honest replicas passed on and previewed ballots that the state rejects. Those now have a budget; its
effect was not measured.

**Left.** Conflicting ballots of one real credential are each valid, and still reach the leader's previews, up to two blocks a height.
