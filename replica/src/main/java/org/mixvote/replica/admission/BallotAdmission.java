package org.mixvote.replica.admission;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.http.HttpStatusException;

/**
 * Admits voters' ballots in order of rising cost: lookup by hash, the state's rules, batched
 * cryptography, consensus. Concurrent submissions of one ballot share that work. Thread-safe.
 */
public final class BallotAdmission {
  /** From this many pending ballots on, only requests that lead to a first ballot are served. */
  public static final int SHEDDING_THRESHOLD = 16_384;

  private final EntryAdmission entryAdmission;
  private final ElectionState state;
  private final BallotVerificationQueue verificationQueue;
  private final Function<ClientId, Executor> executors;
  private final int sheddingThreshold;
  private final Map<Hash, CompletableFuture<Admission>> pendingBallots = new ConcurrentHashMap<>();
  private final Map<RejectionCode, LongAdder> rejectionCounts = new ConcurrentHashMap<>();

  /** Creates an admission that runs the lookup and the state's rules on the client's executor. */
  public BallotAdmission(
      EntryAdmission entryAdmission,
      ElectionState state,
      BallotVerificationQueue verificationQueue,
      Function<ClientId, Executor> executors,
      int sheddingThreshold) {
    this.entryAdmission = entryAdmission;
    this.state = state;
    this.verificationQueue = verificationQueue;
    this.executors = executors;
    this.sheddingThreshold = sheddingThreshold;
  }

  /**
   * Admits a ballot without blocking.
   *
   * @throws org.mixvote.common.MalformedDataException if {@code entry} is not a ballot
   */
  public CompletableFuture<Admission> admitBallot(Entry entry, ClientId clientId) {
    boolean isRevote =
        BallotEntry.fromEntry(entry.getBytes()).ballot().getReplacedBallotHash().isPresent();
    return CompletableFuture.completedFuture(entry)
        .thenComposeAsync(_ -> checkBallot(entry, isRevote, clientId), executors.apply(clientId))
        .thenApply(this::countRejection);
  }

  /** Refuses work of lower priority than a first ballot while many ballots are pending. */
  public void requireSpareCapacity(String requestKind) {
    if (pendingBallots.size() >= sheddingThreshold) {
      throw new HttpStatusException(
          503,
          "overloaded",
          requestKind + " are deferred while " + sheddingThreshold + " ballots are pending");
    }
  }

  /** Returns the number of pending ballots, and of rejections by their code. */
  public Map<String, Long> getCounters() {
    Map<String, Long> counters = new TreeMap<>();
    counters.put("pending_ballots", (long) pendingBallots.size());
    rejectionCounts.forEach(
        (code, count) -> counters.put("rejected_ballots." + code.getName(), count.sum()));
    return counters;
  }

  private CompletableFuture<Admission> checkBallot(
      Entry entry, boolean isRevote, ClientId clientId) {
    CompletableFuture<Admission> pending = pendingBallots.get(entry.getLeafHash());
    if (pending != null) {
      return pending;
    }
    Optional<Admission> logged = entryAdmission.findLoggedEntry(entry);
    if (logged.isPresent()) {
      return CompletableFuture.completedFuture(logged.get());
    }
    Optional<Rejection> rejection = state.precheckBallot(entry.getBytes());
    if (rejection.isPresent()) {
      return entryAdmission.submitUnlessRejected(entry, rejection);
    }
    if (isRevote) {
      requireSpareCapacity("revotes");
    }
    return verifyAndSubmit(entry, isRevote, clientId);
  }

  private CompletableFuture<Admission> verifyAndSubmit(
      Entry entry, boolean isRevote, ClientId clientId) {
    // The trigger lets the result be registered before any work starts.
    CompletableFuture<Entry> trigger = new CompletableFuture<>();
    CompletableFuture<Admission> result =
        trigger
            .thenCompose(
                _ ->
                    verificationQueue.verifyBallot(
                        entry.getBytes(),
                        isRevote,
                        clientId,
                        rejection -> entryAdmission.submitUnlessRejected(entry, rejection)))
            .whenComplete((_, _) -> pendingBallots.keySet().remove(entry.getLeafHash()));
    CompletableFuture<Admission> concurrent =
        pendingBallots.putIfAbsent(entry.getLeafHash(), result);
    if (concurrent != null) {
      return concurrent;
    }
    trigger.complete(entry);
    return result;
  }

  private Admission countRejection(Admission admission) {
    if (admission instanceof Admission.Rejected rejected) {
      rejectionCounts
          .computeIfAbsent(rejected.rejection().code(), _ -> new LongAdder())
          .increment();
    }
    return admission;
  }
}
