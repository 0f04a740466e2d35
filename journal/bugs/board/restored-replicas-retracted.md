# Restored replicas signed fork evidence against themselves

**Found by** a tester (model). All replicas were restored from backups taken after the result. A receipt obtained after those backups gave
"the board has shown two conflicting logs", with evidence that verified. Another tester (model) predicted the same without a restore.

**Cause.** A statement on the log's size retracts every larger checkpoint that its signer signed. A replica signed one with a stale disk, which
may lack such checkpoints. After the outcome it also named its certified size, which is below the last checkpoint that it signed if it stopped
between signing and certification. Before the outcome, a replica that awaited its nonce signed these statements too.

**Fix.** A replica signs a log size only while it votes, and only that of its whole log. That also excludes a disk that was copied back without
`restore`, while too few peers run to show its age. After the outcome it answers with a final credential statement instead, which proves
that no ballot follows and retracts nothing. The receipt itself is checked as in [receipt-checks-after-the-outcome.md](../client/receipt-checks-after-the-outcome.md).

Refusing all statements from a stale disk was rejected: restored replicas could then never check a receipt, although their final state cannot be stale.

**Cost.** A released client that asks three restarted replicas for a tracking code beyond the log times out, instead of reporting no such ballot.

**Tests.** `FinishedBoardTest.restoredReplicasCountALaterReceiptAndRetractNothing` and `replicaThatSignedMoreThanItsCheckpointRetractsNothing`.
