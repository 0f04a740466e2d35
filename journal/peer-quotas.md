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

**Left.** Ballots with valid proofs and an unlisted credential still reach the leader's mempool and its previews, up to two blocks a height.
