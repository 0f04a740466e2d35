# A database salvage failed a start, and could discard the last copy

**Found by** a review (model), with `WriteAheadLogTest`; the second part by the lead's review (model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| The start failed with "the salvage kept 0 blocks, expected 1" | The salvage reads the files again, and can stop before the blocks that the state machine has replayed | The replica discards that state and replays again, at most three times in one start |
| After a temporary read error, the last replica of a finished election stayed empty | The salvage ran once, during the error. The next damage then deleted the earlier damaged database | No damaged database is deleted. Every start with a stale disk continues the salvage from all of them |

The second fix also covers a crash during a salvage. A salvaged block must extend the new log's root, and a database of another owner is skipped.

**Cost.** Repeated damage takes disk space until the operator deletes `board/damaged-database*`.

**Tests.** `FinishedBoardTest.startSucceedsIfTheSalvageKeepsFewerBlocksThanWereReplayed` and `lastCopyReturnsAfterTemporaryReadErrors`.
