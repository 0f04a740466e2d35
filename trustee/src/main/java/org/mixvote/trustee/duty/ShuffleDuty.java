package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.duty.ShuffleCache.ComputedShuffle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Announces readiness, and publishes the shuffle under the lease. */
public final class ShuffleDuty implements Duty {

  private static final Logger LOGGER = LoggerFactory.getLogger(ShuffleDuty.class);

  private final DutyContext context;
  private final FactorCache factorCache;
  private final ShuffleCache shuffleCache;
  private final Predicate<ElectionSnapshot> mayPostReady;
  private final Predicate<ElectionSnapshot> isLeaseSuspended;
  private @Nullable StoredBlob keepList;
  private @Nullable Lease abandonedLease;

  private @Nullable ShuffleMessage shuffleMessage;

  public ShuffleDuty(
      DutyContext context,
      FactorCache factorCache,
      ShuffleCache shuffleCache,
      Predicate<ElectionSnapshot> mayPostReady,
      Predicate<ElectionSnapshot> isLeaseSuspended) {
    this.shuffleCache = shuffleCache;
    this.context = context;
    this.factorCache = factorCache;
    this.mayPostReady = mayPostReady;
    this.isLeaseSuspended = isLeaseSuspended;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    if (snapshot.cascade().isEmpty()) {
      return;
    }
    Cascade cascade = snapshot.cascade().get();
    Optional<Lease> lease = cascade.getLease().filter(live -> live.holder().equals(context.self()));
    OptionalInt readyAttempt = snapshot.findReadyAttempt(context.self());
    if (cascade.getSealedListHash().isPresent()
        || cascade.findShuffle(context.self()).isPresent()) {
      shuffleCache.discardShuffle();
      factorCache.discardFactors();
    } else if (lease.isPresent()) {
      publishShuffle(lease.get());
    } else if (readyAttempt.isPresent()) {
      publishReady(snapshot, cascade, readyAttempt.getAsInt());
    } else {
      prepareAfterVoidedLease(snapshot, cascade);
    }
  }

  private void publishShuffle(Lease lease) throws IOException, InterruptedException {
    if (lease.equals(abandonedLease)) {
      return;
    }
    try {
      if (shuffleMessage == null || shuffleMessage.attempt() != lease.attempt()) {
        shuffleMessage = uploadShuffle(lease);
      }
      if (!isLeaseSuspended.test(context.getNewestSnapshot())) {
        context.publisher().publishMessage(shuffleMessage);
      }
    } catch (CancellationException exception) {
      LOGGER.info("stopped shuffling list {}: {}", lease.inputHash(), exception.getMessage());
    } catch (MalformedDataException exception) {
      // The verdicts on the input's author will void this lease.
      abandonedLease = lease;
      LOGGER.warn(
          "leased list {} cannot be decoded: {}", lease.inputHash(), exception.getMessage());
    }
  }

  /** A voided holder posts no new {@code Ready}, but its next input needs the next generation. */
  private void prepareAfterVoidedLease(ElectionSnapshot snapshot, Cascade cascade) {
    List<LeaseRecord> ownLeases =
        cascade.getLeaseHistory().stream()
            .filter(granted -> granted.lease().holder().equals(context.self()))
            .toList();
    if (!ownLeases.isEmpty() && ownLeases.getLast().isVoided()) {
      int newestGeneration =
          ownLeases.stream().mapToInt(granted -> granted.lease().generation()).max().orElseThrow();
      factorCache.prepareFactors(snapshot.getElectionKey().orElseThrow(), newestGeneration + 1);
    }
  }

  /** Finishes all work that does not depend on the input, so that it costs no lease time. */
  private void publishReady(ElectionSnapshot snapshot, Cascade cascade, int attempt)
      throws IOException, InterruptedException {
    if (keepList == null || needsNewUpload(keepList, attempt)) {
      StepTimer timer = context.startStep("ready", context.self());
      RecordSource records = context.prover().createKeepList(cascade.getInput().getBallotCount());
      timer.endPhase("shrink_commitment");
      try (Upload upload = new Upload(context, records)) {
        keepList = upload.awaitStorage();
      }
      timer.endStep("upload");
    }
    ReadyMessage ready = new ReadyMessage(attempt, keepList);
    // A late Ready forfeits a mixer's first turn, whereas heartbeats can extend that turn.
    if (context.self().isMixer() && snapshot.manifest().getRules().cascade().allowsWaivers()) {
      context.publisher().publishMessage(ready);
    }
    factorCache.prepareFactors(
        snapshot.getElectionKey().orElseThrow(),
        cascade.getGeneration(context.self(), cascade.getCurrentListHash()));
    if (mayPostReady.test(context.getNewestSnapshot())) {
      context.publisher().publishMessage(ready);
    }
  }

  private boolean needsNewUpload(StoredBlob storedKeepList, int attempt) {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    return !snapshot.blobs().contains(storedKeepList.reference())
        && context.publisher().hasStaleAcknowledgements(new ReadyMessage(attempt, storedKeepList))
        && mayPostReady.test(snapshot);
  }

  private ShuffleMessage uploadShuffle(Lease lease) throws IOException, InterruptedException {
    StepTimer timer = context.startStep("shuffle", context.self());
    // Commit point: no byte that depends on the generation leaves before both writes are durable.
    context.guard().persistCheckpoint();
    context.directory().bindGeneration(lease.generation(), lease.inputHash());
    timer.endPhase("bind");
    ComputedShuffle shuffle = shuffleCache.computeLeasedShuffle(lease);
    timer.endPhase("compute_output");
    // A voided holder can get the next lease at once, which must not carry this lease's blobs.
    Runnable leaseCheck = () -> context.requireLiveLease(lease);
    leaseCheck.run();
    try (Upload output = new Upload(context, shuffle.output())) {
      context.publisher().announceSeed(shuffle.seed().get());
      timer.endPhase("hash");
      ProvenShuffle proven = awaitProof(shuffle, lease);
      timer.endPhase("prove");
      leaseCheck.run();
      try (Upload reply = new Upload(context, proven.reply())) {
        ShuffleMessage message =
            new ShuffleMessage(
                lease.attempt(),
                lease.inputHash(),
                output.awaitStorage(leaseCheck),
                reply.awaitStorage(leaseCheck),
                proven.proof());
        timer.endStep("upload");
        return message;
      }
    }
  }

  private ProvenShuffle awaitProof(ComputedShuffle shuffle, Lease lease)
      throws InterruptedException {
    try {
      return context.awaitUnderLease(shuffle.proof(), lease);
    } catch (ExecutionException exception) {
      shuffleCache.discardShuffle();
      throw new IllegalStateException(
          "proving the shuffle of list " + shuffle.inputHash() + " failed", exception);
    }
  }
}
