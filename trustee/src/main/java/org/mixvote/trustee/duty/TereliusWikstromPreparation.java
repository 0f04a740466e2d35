package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.prover.ShuffleSecrets;

/**
 * Publishes the permutation commitment and the keep list, and prepares each generation's factors.
 */
final class TereliusWikstromPreparation implements ShufflePreparation {
  private static final int FIRST_GENERATION = 0;

  private final DutyContext context;
  private final FactorCache factorCache;

  /** Only this duty's thread uses it. */
  private @Nullable CommitmentMessage commitmentMessage;

  /** Only the thread of {@link ShuffleDuty} uses it. */
  private @Nullable StoredBlob keepList;

  TereliusWikstromPreparation(DutyContext context) {
    this.context = context;
    this.factorCache = new FactorCache(context);
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<Point> electionKey = snapshot.getElectionKey();
    if (electionKey.isEmpty()
        || snapshot.getSealedListHash().isPresent()
        || snapshot.getOutcome().isPresent()) {
      return;
    }
    if (snapshot.findCommitment(context.self()).isEmpty()
        && snapshot.admitsCommitments(context.self().role())) {
      if (commitmentMessage == null
          || context.publisher().hasStaleAcknowledgements(commitmentMessage)) {
        commitmentMessage = uploadCommitment();
      }
      context.publisher().publishMessage(commitmentMessage);
    }
    // From the close on, ShuffleDuty selects the generation.
    if (!context.getNewestSnapshot().schedule().hasClosed()) {
      factorCache.prepareFactors(electionKey.get(), FIRST_GENERATION);
    }
  }

  /** Returns whether the commitment has its verdict and no factors remain to be precomputed. */
  @Override
  public boolean isFinished(ElectionSnapshot snapshot) {
    boolean isDecided =
        snapshot
            .findCommitment(context.self())
            .filter(review -> review.status() != ReviewStatus.PENDING)
            .isPresent();
    boolean hasFactors =
        snapshot
            .getElectionKey()
            .flatMap(electionKey -> factorCache.findFactors(electionKey, FIRST_GENERATION))
            .isPresent();
    return isDecided && (hasFactors || snapshot.schedule().hasClosed());
  }

  @Override
  public ReadyMessage prepareReady(Cascade cascade, int attempt, BooleanSupplier mayPost)
      throws IOException, InterruptedException {
    if (keepList == null || (needsNewUpload(keepList, attempt) && mayPost.getAsBoolean())) {
      StepTimer timer = context.startStep("ready", context.self());
      RecordSource records = context.prover().createKeepList(cascade.getInput().getBallotCount());
      timer.endPhase("shrink_commitment");
      keepList = context.uploadRecords(records);
      timer.endStep("upload");
    }
    return new ReadyMessage(attempt, keepList);
  }

  @Override
  public void prepareFactors(int generation) {
    factorCache.prepareFactors(getElectionKey(), generation);
  }

  @Override
  public void discardFactors() {
    factorCache.discardFactors();
  }

  /** The prover needs the whole list, so it shares the verifier's. */
  @Override
  public Optional<ListHandle> openAnnouncedList(Lease lease, BlobReference output) {
    return context.openAnnouncedShuffle(lease).decodeOutput(output);
  }

  @Override
  public boolean allowsEarlyRelease() {
    return false;
  }

  @Override
  public void bindLease(Lease lease) throws IOException {
    context.guard().persistCheckpoint();
    context.directory().bindGeneration(lease.generation(), lease.inputHash());
  }

  @Override
  public ShuffleSecrets createSecrets(Hash inputHash, int generation) {
    return new ShuffleSecrets.TereliusWikstrom(
        factorCache.prepareFactors(getElectionKey(), generation));
  }

  @Override
  public ShuffleSecrets restoreSecrets(ShuffleMessage shuffle) {
    Cascade cascade = context.getNewestSnapshot().cascade().orElseThrow();
    int generation = cascade.getGeneration(context.self(), shuffle.inputHash());
    return new ShuffleSecrets.TereliusWikstrom(
        context.prover().precomputeFactors(getElectionKey(), generation));
  }

  private Point getElectionKey() {
    return context.getNewestSnapshot().getElectionKey().orElseThrow();
  }

  private boolean needsNewUpload(StoredBlob storedKeepList, int attempt) {
    return !context.getNewestSnapshot().blobs().contains(storedKeepList.reference())
        && context.publisher().hasStaleAcknowledgements(new ReadyMessage(attempt, storedKeepList));
  }

  private CommitmentMessage uploadCommitment() throws IOException, InterruptedException {
    StepTimer timer = context.startStep("commit", context.self());
    ProvenCommitment proven = context.prover().proveCommitment();
    timer.endPhase("prove");
    try (Upload commitment = new Upload(context, proven.commitment());
        Upload proofRecords = new Upload(context, proven.proofRecords())) {
      CommitmentMessage message =
          new CommitmentMessage(
              commitment.awaitStorage(), proofRecords.awaitStorage(), proven.proof());
      timer.endStep("upload");
      return message;
    }
  }
}
