package org.mixvote.board.mempool;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Block;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Hash;

/**
 * Admits local entries, removes logged and invalid ones from the mempool, and reports the results.
 */
public final class Submissions {
  /** Invalid entries are never logged, so they accumulate at the front of the mempool. */
  private static final int VALID_ENTRY_COUNT_PER_SWEEP = 64;

  private final ReplicaContext context;
  private final StateMachine stateMachine;
  private final Ledger ledger;
  private final Mempool mempool;
  private final Set<Hash> pendingHashes = new HashSet<>();
  private final NavigableMap<Long, Hash> uncertifiedHashesByIndex = new TreeMap<>();

  public Submissions(
      ReplicaContext context, StateMachine stateMachine, Ledger ledger, Mempool mempool) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.ledger = ledger;
    this.mempool = mempool;
  }

  /** Submits a preverified entry. The lookup by hash comes first, so a retry is idempotent. */
  public void submitEntry(Entry entry) {
    OptionalLong index = context.getStore().findIndex(entry.getLeafHash());
    if (index.isPresent()) {
      uncertifiedHashesByIndex.put(index.getAsLong(), entry.getLeafHash());
      return;
    }
    pendingHashes.add(entry.getLeafHash());
    if (mempool.contains(entry)) {
      mempool.adoptEntry(entry);
      return;
    }
    Optional<Rejection> rejection =
        entry.isBoardEntry()
            ? Optional.of(
                new Rejection(
                    "entry.reserved_type",
                    "entry type " + entry.getType() + " is reserved for the board",
                    true))
            : validateEntry(entry);
    if (rejection.isPresent()) {
      rejectEntry(entry, rejection.get());
    } else if (uncertifiedHashesByIndex.size() >= context.getLimits().pendingEntryCount()
        || !mempool.tryAdd(entry, context.getReplicaIndex(), false)) {
      resolveSubmission(entry, new SubmissionResult.Overloaded());
    }
  }

  /**
   * Must follow the application of {@code block} immediately. Returns when this replica sent the
   * leader the oldest entry that is in the block, or is still pending and valid; {@link
   * Long#MAX_VALUE} if there is none.
   */
  public long onBlockApplied(Block block) {
    long oldestSendMillis = Long.MAX_VALUE;
    long index = ledger.getSize() - block.getEntries().size();
    for (Entry entry : block.getEntries()) {
      oldestSendMillis = Math.min(oldestSendMillis, mempool.getFirstSendMillis(entry));
      mempool.remove(entry);
      if (pendingHashes.remove(entry.getLeafHash())) {
        uncertifiedHashesByIndex.put(index, entry.getLeafHash());
      }
      index++;
    }
    return Math.min(oldestSendMillis, sweepInvalidEntries());
  }

  /** Reports the submissions that a checkpoint of {@code certifiedSize} covers. */
  public void resolveCertified(long certifiedSize) {
    while (!uncertifiedHashesByIndex.isEmpty()
        && uncertifiedHashesByIndex.firstKey() < certifiedSize) {
      Map.Entry<Long, Hash> logged = uncertifiedHashesByIndex.pollFirstEntry();
      context
          .getHost()
          .onSubmissionResolved(logged.getValue(), new SubmissionResult.Logged(logged.getKey()));
    }
  }

  /** Returns the earliest time at which one of the entries that it found valid was sent. */
  private long sweepInvalidEntries() {
    long oldestSendMillis = Long.MAX_VALUE;
    Map<Entry, Rejection> rejections = new LinkedHashMap<>();
    int validCount = 0;
    for (PendingEntry pending : mempool.getPendingEntries()) {
      Optional<Rejection> rejection = validateEntry(pending.getEntry());
      if (rejection.isPresent()) {
        rejections.put(pending.getEntry(), rejection.get());
      } else {
        oldestSendMillis = Math.min(oldestSendMillis, pending.getFirstSendMillis());
        if (++validCount == VALID_ENTRY_COUNT_PER_SWEEP) {
          break;
        }
      }
    }
    rejections.forEach(this::rejectEntry);
    return oldestSendMillis;
  }

  Optional<Rejection> validateEntry(Entry entry) {
    try (Speculation speculation = stateMachine.beginSpeculation()) {
      return speculation.tryAppend(entry);
    }
  }

  private void rejectEntry(Entry entry, Rejection rejection) {
    mempool.remove(entry);
    resolveSubmission(entry, new SubmissionResult.Rejected(rejection, ledger.getSize()));
  }

  private void resolveSubmission(Entry entry, SubmissionResult result) {
    if (pendingHashes.remove(entry.getLeafHash())) {
      context.getHost().onSubmissionResolved(entry.getLeafHash(), result);
    }
  }
}
