package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Announces readiness, computes ahead of the lease, and publishes the shuffle under it. */
public final class ShuffleDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShuffleDuty.class);

  private final DutyContext context;
  private final FactorCache factorCache;
  private final TrusteeBoard board;
  private @Nullable Lease awaitedLease;
  private @Nullable StoredBlob keepList;
  private @Nullable Hash speculatedInputHash;
  private @Nullable ComputedShuffle computedShuffle;
  private @Nullable ShuffleMessage shuffleMessage;

  /** A shuffle in this process's memory, whose proof runs on its own thread. */
  private record ComputedShuffle(
      Hash inputHash,
      int generation,
      Blob output,
      Supplier<Hash> seed,
      Future<ProvenShuffle> proof) {}

  public ShuffleDuty(DutyContext context, FactorCache factorCache, TrusteeBoard board) {
    this.board = board;
    this.context = context;
    this.factorCache = factorCache;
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
      discardShuffle();
      factorCache.discardFactors();
    } else if (lease.isPresent()) {
      if (shuffleMessage == null || shuffleMessage.attempt() != lease.get().attempt()) {
        shuffleMessage = uploadShuffle(snapshot, lease.get());
      }
      context.publisher().publishMessage(shuffleMessage);
    } else if (readyAttempt.isPresent()) {
      publishReady(snapshot, cascade, readyAttempt.getAsInt());
    } else if (cascade.predictNextHolder().equals(Optional.of(context.self()))) {
      cascade
          .getPendingShuffle()
          .ifPresent(
              pending ->
                  computeAhead(
                      snapshot, pending.getMessage().getOutputHash(), this::loadLoggedList));
      if (cascade.getLease().isPresent()) {
        computeFromAnnouncement(snapshot, cascade.getLease().get());
      }
    }
  }

  /** Finishes all work that does not depend on the input, so that it costs no lease time. */
  private void publishReady(ElectionSnapshot snapshot, Cascade cascade, int attempt)
      throws IOException, InterruptedException {
    if (keepList == null) {
      StepTimer timer = context.startStep("ready", context.self());
      RecordSource records = context.prover().createKeepList(cascade.getInput().getBallotCount());
      timer.endPhase("shrink_commitment");
      try (Upload upload = new Upload(context, records)) {
        keepList = upload.awaitStorage();
      }
      timer.endStep("upload");
    }
    factorCache.prepareFactors(
        snapshot.getElectionKey().orElseThrow(),
        cascade.getGeneration(context.self(), cascade.getCurrentListHash()));
    context.publisher().publishMessage(new ReadyMessage(attempt, keepList));
  }

  /** Starts on the preceding holder's output before its proof exists, once for a lease. */
  private void computeFromAnnouncement(ElectionSnapshot snapshot, Lease lease) throws IOException {
    if (lease.equals(awaitedLease)) {
      return;
    }
    awaitedLease = lease;
    Optional<BlobReference> output = board.getAnnouncements(lease).awaitOutput();
    output
        .flatMap(context.openAnnouncedShuffle(lease)::decodeOutput)
        .ifPresent(list -> computeAhead(snapshot, output.orElseThrow().id(), _ -> list));
  }

  /** Shuffles an output that is not accepted yet. The result is sent only under a lease of it. */
  private void computeAhead(
      ElectionSnapshot snapshot, Hash inputHash, Function<Hash, CiphertextList> inputLoader) {
    if (inputHash.equals(speculatedInputHash)) {
      return;
    }
    speculatedInputHash = inputHash;
    try {
      int generation = snapshot.cascade().orElseThrow().getGeneration(context.self(), inputHash);
      computeShuffle(snapshot, inputHash, generation, inputLoader);
    } catch (MalformedDataException | VerificationException exception) {
      LOGGER.info("pending list {} cannot be decoded: {}", inputHash, exception.getMessage());
    }
  }

  private ShuffleMessage uploadShuffle(ElectionSnapshot snapshot, Lease lease)
      throws IOException, InterruptedException {
    StepTimer timer = context.startStep("shuffle", context.self());
    // Commit point: no byte that depends on the generation leaves before both writes are durable.
    context.guard().persistCheckpoint();
    context.directory().bindGeneration(lease.generation(), lease.inputHash());
    timer.endPhase("bind");
    ComputedShuffle shuffle =
        computeShuffle(snapshot, lease.inputHash(), lease.generation(), this::loadLoggedList);
    timer.endPhase("compute_output");
    try (Upload output = new Upload(context, shuffle.output())) {
      context.publisher().announceSeed(shuffle.seed().get());
      timer.endPhase("hash");
      ProvenShuffle proven = awaitProof(shuffle);
      timer.endPhase("prove");
      try (Upload reply = new Upload(context, proven.reply())) {
        ShuffleMessage message =
            new ShuffleMessage(
                lease.attempt(),
                lease.inputHash(),
                output.awaitStorage(),
                reply.awaitStorage(),
                proven.proof());
        timer.endStep("upload");
        return message;
      }
    }
  }

  private ComputedShuffle computeShuffle(
      ElectionSnapshot snapshot,
      Hash inputHash,
      int generation,
      Function<Hash, CiphertextList> inputLoader) {
    if (computedShuffle != null
        && computedShuffle.inputHash().equals(inputHash)
        && computedShuffle.generation() == generation) {
      return computedShuffle;
    }
    discardShuffle();
    StepTimer timer = context.startStep("compute_output", context.self());
    ShuffleFactors factors =
        factorCache.prepareFactors(snapshot.getElectionKey().orElseThrow(), generation);
    timer.endPhase("prepare_factors");
    CiphertextList input = inputLoader.apply(inputHash);
    timer.endPhase("load_input");
    ShuffleDraft draft = context.prover().shuffleList(factors, input);
    timer.endPhase("reencrypt");
    Blob output = BlobRecords.toBlob(draft.output());
    timer.endStep("encode");
    FutureTask<ProvenShuffle> proof =
        new FutureTask<>(() -> Parallelism.callInterruptibly(draft.prover()));
    Thread.ofPlatform().name("trustee-shuffle-proof").daemon().start(proof);
    computedShuffle = new ComputedShuffle(inputHash, generation, output, draft.seed(), proof);
    return computedShuffle;
  }

  /**
   * Stops the proof of a list that will not be leased, so that it does not delay the next proof.
   */
  private void discardShuffle() {
    if (computedShuffle != null) {
      computedShuffle.proof().cancel(true);
      computedShuffle = null;
    }
  }

  private CiphertextList loadLoggedList(Hash listHash) {
    return context.pipeline().getList(context.getNewestSnapshot(), listHash);
  }

  private ProvenShuffle awaitProof(ComputedShuffle shuffle) throws InterruptedException {
    try {
      return shuffle.proof().get();
    } catch (ExecutionException exception) {
      discardShuffle();
      throw new IllegalStateException(
          "proving the shuffle of list " + shuffle.inputHash() + " failed", exception);
    }
  }
}
