package org.mixvote.board.consensus;

import java.util.Iterator;
import java.util.Optional;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.PendingEntry;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.tlog.entry.Tick;

/** Builds a leader's fresh block from the oldest valid entries of the mempool. */
final class BlockBuilder {
  private final ReplicaContext context;
  private final StateMachine stateMachine;
  private final Ledger ledger;
  private final Mempool mempool;

  BlockBuilder(ReplicaContext context, StateMachine stateMachine, Ledger ledger, Mempool mempool) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.ledger = ledger;
    this.mempool = mempool;
  }

  Block buildBlock() {
    long earliestMillis = ledger.getLastTickMillis() + 1;
    long currentMillis = Math.max(context.getHost().getWallTimeMillis(), earliestMillis);
    Optional<Entry> dueEntry = stateMachine.getDueEntries().findDueEntry(currentMillis);
    long timeMillis = dueEntry.isPresent() ? earliestMillis : currentMillis;
    Entry tick = Entry.of(new Tick(timeMillis).toEntry());
    EntryBatch batch = new EntryBatch(context.getLimits().blockEntryCount());
    try (Speculation speculation = stateMachine.beginSpeculation()) {
      Optional<Rejection> rejection = speculation.tryAppend(tick);
      if (rejection.isPresent()) {
        throw new IllegalStateException(
            "the state machine rejected the tick at %s: %s".formatted(timeMillis, rejection.get()));
      }
      batch.add(tick);
      dueEntry.filter(entry -> speculation.tryAppend(entry).isEmpty()).ifPresent(batch::add);
      Iterator<PendingEntry> candidates = mempool.getPendingEntries().iterator();
      while (batch.hasCapacity() && candidates.hasNext()) {
        PendingEntry pending = candidates.next();
        if (speculation.tryAppend(pending.getEntry()).isEmpty()) {
          batch.add(pending.getEntry());
          mempool.markProposed(pending);
        }
      }
    }
    return new Block(
        ledger.getHeight(), context.getReplicaIndex(), ledger.getRoot(), batch.toList());
  }
}
