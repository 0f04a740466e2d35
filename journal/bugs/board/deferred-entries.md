# Rejected entries let two replicas depose an honest leader

**Found by** a review (model), by reading, and reproduced in the simulator: two leader changes in 30 s. A first attempt sent all followers the same entries and
changed no leader, because the leader admits an entry on any follower's budget.

**Cause.** Each peer could add 128 entries a second that the state rejects, in case it was a block ahead. Followers forwarded those of two attackers, which
exhausted their own budgets at the leader. The leader then dropped an entry that the next block made valid, and the followers blamed it for the wait.

**Fix.** There is no budget. A rejected entry stays outside the mempool, in its sender's quota of unverified entries, and is checked once more after the next block.
So an honest replica forwards only entries that its state accepts, and a leader that is a block behind loses none.

**Cost.** A second check of the state's rules for each rejected entry.

**Tests.** `ByzantinePairTest.rejectedEntriesDoNotDeposeAFastLeader`. `ForwardingTest` allowed 128 rejected entries in the mempool, and now allows none.
