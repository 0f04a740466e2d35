# A replica with a fork alarm still gave receipts

**Found by** a tester (model), who rolled back all replicas from snapshots while the mixers ran. The trustees raised `log.fork` and stopped, but
voters still got "saved" for a log that nobody would count.

**Cause.** An alarm stopped only the trustee's duties, so that the board could keep serving the evidence. Nothing connected it to casting.

**Fix.** A replica with the alarm answers every cast with 503 `fork_alarm`, and still serves reads. That alone is too little:

- A client fails over to a replica without the alarm, whose receipt has the alarmed replicas' signatures. So such a replica also refuses every proposal
  with a ballot, and three of seven stop all receipts. Ticks and other entries continue.
- A replica whose whole disk was rolled back remembers nothing that conflicts. So it also acts on the fork alarms of a third of the mixers or replicas,
  which is more than can be faulty, and leaves too few for a result.

The first version recomputed the state from the latest probes. A tester (model) stopped the alarmed mixers and got a receipt again. An unreachable peer's last
report now still counts, and the raised state is permanent and stored.

Stopping the replica's votes altogether was rejected: the board would lose its recent tick, and with it every read.

**Cost.** One or two replicas with a false alarm count as faulty for ballots. 14 of 40 mixers can now stop casting, and not only the count.
A peer's alarm takes effect with the next probe, within about 4 s.

**Tests.** `ForkAlarmTest`.

The stored state was at first [invisible, and missing from backups](../operations/invisible-reported-fork.md).
