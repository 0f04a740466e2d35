package org.mixvote.trustee.duty;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.prover.ShuffleSecrets;

/**
 * The secrets derive from the input's hash, so only the generators and the code can be prepared,
 * and nothing is stored.
 */
final class BayerGrothPreparation implements ShufflePreparation {
  private final DutyContext context;
  private final BayerGrothVerifier verifier;
  private final BlobReader blobs;
  private volatile boolean isPrepared;

  BayerGrothPreparation(DutyContext context, BayerGrothVerifier verifier, BlobReader blobs) {
    this.context = context;
    this.verifier = verifier;
    this.blobs = blobs;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) {
    if (!isPrepared && snapshot.getElectionKey().isPresent() && !snapshot.schedule().hasClosed()) {
      int rollSize = snapshot.manifest().getRollSize();
      StepTimer timer = context.startStep("warm_up", context.self());
      Parallelism.runAtLowPriority(() -> verifier.getCommitmentKey().prepareProving(rollSize));
      timer.endPhase("generators");
      Parallelism.runAtLowPriority(
          () -> CountWarmUp.runSteps(verifier.getCommitmentKey(), rollSize, this::isWarmUpOver));
      timer.endPhase("compile");
      if (context.self().isMixer()) {
        Parallelism.runAtLowPriority(
            CascadeParameters.create(
                    verifier.getCommitmentKey(),
                    snapshot.getElectionKey().orElseThrow(),
                    rollSize,
                    0)
                ::prepareProving);
      }
      timer.endStep("key_tables");
      isPrepared = true;
    }
  }

  @Override
  public boolean isFinished(ElectionSnapshot snapshot) {
    return snapshot.getElectionKey().isPresent() && (isPrepared || snapshot.schedule().hasClosed());
  }

  @Override
  public ReadyMessage prepareReady(Cascade cascade, int attempt, BooleanSupplier mayPost) {
    return new ReadyMessage(false, attempt, Optional.empty());
  }

  @Override
  public void prepareFactors(int generation) {}

  @Override
  public void discardFactors() {}

  /** The prover consumes the list as it arrives. Each chunk is checked against {@code output}. */
  @Override
  public Optional<ListHandle> openAnnouncedList(Lease lease, BlobReference output) {
    return Optional.of(
        new LazyList(
            output.recordCount() / 2,
            () -> ListHandle.decodeOnDemand(BlobRecords.open(blobs, output))));
  }

  @Override
  public boolean allowsEarlyRelease() {
    return true;
  }

  @Override
  public void bindLease(Lease lease) {}

  @Override
  public ShuffleSecrets createSecrets(Hash inputHash, int generation) {
    return createSecrets(inputHash, Hash.generateNonce());
  }

  @Override
  public ShuffleSecrets restoreSecrets(ShuffleMessage shuffle) {
    return createSecrets(shuffle.inputHash(), shuffle.getSalt());
  }

  /** A replica that starts while polls are open needs its cores for the voters. */
  private boolean isWarmUpOver() {
    Schedule schedule = context.getNewestSnapshot().schedule();
    return schedule.hasClosed() || (schedule.hasOpened() && !context.self().isMixer());
  }

  private ShuffleSecrets createSecrets(Hash inputHash, Hash salt) {
    return new ShuffleSecrets.BayerGroth(
        verifier.createParameters(context.getNewestSnapshot()), inputHash, salt);
  }
}
