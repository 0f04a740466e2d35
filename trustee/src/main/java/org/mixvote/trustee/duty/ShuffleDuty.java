package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Announces readiness, and publishes the shuffle under the lease. */
public final class ShuffleDuty implements Duty {

  private static final Logger LOGGER = LoggerFactory.getLogger(ShuffleDuty.class);

  private final DutyContext context;
  private final ShufflePreparation preparation;
  private final ShuffleCache shuffleCache;
  private final Predicate<ElectionSnapshot> mayPostReady;
  private final Predicate<ElectionSnapshot> isLeaseSuspended;
  private final BooleanSupplier hasSlowLink;
  private @Nullable Lease abandonedLease;

  private @Nullable ShuffleMessage shuffleMessage;

  public ShuffleDuty(
      DutyContext context,
      ShufflePreparation preparation,
      ShuffleCache shuffleCache,
      Predicate<ElectionSnapshot> mayPostReady,
      Predicate<ElectionSnapshot> isLeaseSuspended,
      BooleanSupplier hasSlowLink) {
    this.hasSlowLink = hasSlowLink;
    this.shuffleCache = shuffleCache;
    this.context = context;
    this.preparation = preparation;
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
      preparation.discardFactors();
    } else if (lease.isPresent()) {
      publishShuffle(lease.get());
    } else if (readyAttempt.isPresent()) {
      publishReady(snapshot, cascade, readyAttempt.getAsInt());
    } else {
      shuffleCache.discardSupersededShuffle();
      prepareAfterVoidedLease(cascade);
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
  private void prepareAfterVoidedLease(Cascade cascade) {
    List<LeaseRecord> ownLeases =
        cascade.getLeaseHistory().stream()
            .filter(granted -> granted.lease().holder().equals(context.self()))
            .toList();
    if (!ownLeases.isEmpty() && ownLeases.getLast().isVoided()) {
      int newestGeneration =
          ownLeases.stream().mapToInt(granted -> granted.lease().generation()).max().orElseThrow();
      preparation.prepareFactors(newestGeneration + 1);
    }
  }

  /** Finishes all work that does not depend on the input, so that it costs no lease time. */
  private void publishReady(ElectionSnapshot snapshot, Cascade cascade, int attempt)
      throws IOException, InterruptedException {
    ReadyMessage ready =
        preparation.prepareReady(
            cascade, attempt, () -> mayPostReady.test(context.getNewestSnapshot()));
    if (attempt == 1 && hasSlowLink.getAsBoolean()) {
      // The first Ready gets the first lease at once, even with a waiver.
      if (cascade.isFirstLeaseAwaited()) {
        return;
      }
      ready = new ReadyMessage(/* hasWaiver= */ true, attempt, ready.keepList());
    }
    // A late Ready forfeits a mixer's first turn, whereas heartbeats can extend that turn.
    if (context.self().isMixer() && snapshot.manifest().getRules().cascade().allowsWaivers()) {
      context.publisher().publishMessage(ready);
    }
    preparation.prepareFactors(cascade.getGeneration(context.self(), cascade.getCurrentListHash()));
    if (mayPostReady.test(context.getNewestSnapshot())) {
      context.publisher().publishMessage(ready);
    }
  }

  private ShuffleMessage uploadShuffle(Lease lease) throws IOException, InterruptedException {
    StepTimer timer = context.startStep("shuffle", context.self());
    // Commit point: no byte of the shuffle leaves before the binding is durable.
    preparation.bindLease(lease);
    timer.endPhase("bind");
    ShuffleJob job = awaitOutput(lease);
    ShuffleJob.Output shuffle = context.awaitUnderLease(job.getOutput(), lease);
    context.requireRepeatedOutput(lease.inputHash(), shuffle.list().getReference().id());
    timer.endPhase("compute_output");
    // A voided holder can get the next lease at once, which must not carry this lease's blobs.
    Runnable leaseCheck = () -> context.requireLiveLease(lease);
    leaseCheck.run();
    try (Upload output = new Upload(context, shuffle.list())) {
      Optional<Hash> seed = shuffle.seed().get();
      if (seed.isPresent()) {
        context.publisher().announceSeed(seed.get());
      }
      timer.endPhase("hash");
      ShuffleJob.Proof proof = context.awaitUnderLease(job.getProof(), lease);
      timer.endPhase("prove");
      leaseCheck.run();
      try (Upload reply = new Upload(context, proof.reply())) {
        ShuffleMessage message =
            new ShuffleMessage(
                lease.attempt(),
                lease.inputHash(),
                output.awaitStorage(leaseCheck),
                reply.awaitStorage(leaseCheck),
                proof.inline());
        timer.endStep("upload");
        return message;
      }
    }
  }

  /**
   * Returns a job that has its output. An early one can fail with its announcement, so one more is
   * tried at once.
   */
  private ShuffleJob awaitOutput(Lease lease) throws IOException, InterruptedException {
    ShuffleJob job = shuffleCache.startLeasedShuffle(lease);
    try {
      context.awaitUnderLease(job.getOutput(), lease);
      return job;
    } catch (IOException exception) {
      LOGGER.info("list {} is read again: {}", lease.inputHash(), exception.toString());
      return shuffleCache.startLeasedShuffle(lease);
    }
  }
}
