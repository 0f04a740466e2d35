package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.transport.Futures;
import org.mixvote.trustee.board.ViewFeed;
import org.mixvote.trustee.checkpoint.CheckpointGuard;
import org.mixvote.trustee.pipeline.AnnouncedShuffle;
import org.mixvote.trustee.pipeline.CascadePipeline;
import org.mixvote.trustee.prover.TrusteeProver;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** The collaborators that the duties of one trustee share. All of them are thread-safe. */
public record DutyContext(
    TrusteeId self,
    ViewFeed views,
    Publisher publisher,
    TrusteeProver prover,
    CascadePipeline pipeline,
    TrusteeDirectory directory,
    CheckpointGuard guard) {
  private static final long LEASE_RECHECK_INTERVAL_MS = 50;

  /** Returns the newest certified state, for a duty that has been computing for a while. */
  public ElectionSnapshot getNewestSnapshot() {
    return views.findNewestView().orElseThrow().snapshot();
  }

  /** Throws {@link CancellationException} once {@code lease} has ended. */
  void requireLiveLease(Lease lease) {
    ElectionSnapshot snapshot = getNewestSnapshot();
    if (snapshot.isCancelled()
        || !snapshot.cascade().flatMap(Cascade::getLease).equals(Optional.of(lease))) {
      throw new CancellationException("lease " + lease.number() + " has ended");
    }
  }

  /**
   * Returns the value of {@code result} or throws its failure, or throws like {@link
   * #requireLiveLease}.
   */
  <T> T awaitUnderLease(Future<T> result, Lease lease) throws IOException, InterruptedException {
    return awaitResult(result, () -> requireLiveLease(lease));
  }

  /** Returns the value of {@code result}, or throws its failure or that of the repeated check. */
  <T> T awaitResult(Future<T> result, Runnable cancellationCheck)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return result.get(LEASE_RECHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        cancellationCheck.run();
      } catch (ExecutionException _) {
        return Futures.await(result);
      }
    }
  }

  /** Two outputs for one input can reveal the permutation, so a fault must not release a second. */
  void requireRepeatedOutput(Hash inputHash, Hash outputHash) {
    for (Logged<ShuffleMessage> voided :
        getNewestSnapshot().cascade().orElseThrow().getVoidedShuffles()) {
      ShuffleMessage logged = voided.message();
      if (voided.author().equals(self)
          && logged.inputHash().equals(inputHash)
          && !logged.getOutputHash().equals(outputHash)) {
        throw new VerificationException(
            "trustee.recomputation",
            "the shuffle of list %s is %s, but log entry %s has %s; this program or machine is faulty"
                .formatted(inputHash, outputHash, voided.logIndex(), logged.getOutputHash()));
      }
    }
  }

  boolean isNextHolder(Cascade cascade) {
    return cascade.predictNextHolder().equals(Optional.of(self));
  }

  /** The next mixer leaves the current step unverified, and computes its own shuffle instead. */
  boolean isNextMixer() {
    return self.isMixer() && isNextHolder(getNewestSnapshot().cascade().orElseThrow());
  }

  boolean isSecondHolder(Cascade cascade) {
    return cascade.predictSecondHolder().equals(Optional.of(self));
  }

  AnnouncedShuffle openAnnouncedShuffle(Lease lease) {
    return pipeline.openAnnouncedShuffle(getNewestSnapshot(), lease);
  }

  /** Starts timing a step that concerns an entry of {@code subject}. */
  public StepTimer startStep(String step, TrusteeId subject) {
    return new StepTimer(step, self, subject);
  }

  /** Stores {@code records} at a quorum of replicas, and waits for their acknowledgements. */
  public StoredBlob uploadRecords(RecordSource records) throws IOException, InterruptedException {
    try (Upload upload = new Upload(this, records)) {
      return upload.awaitStorage();
    }
  }

  /**
   * Tells whether this trustee may release anything computed with its key share. The phase means
   * that {@code snapshot} is sealed, not cancelled and not embargoed, after which the log admits no
   * court order. Shares travel outside the log, so this trustee's own clock must have reached the
   * end of the embargo too.
   */
  boolean mayDecrypt(ElectionSnapshot snapshot) {
    return snapshot.getPhase() == Phase.DECRYPTION
        && System.currentTimeMillis() >= snapshot.schedule().embargoTimeMs();
  }

  /** Tells whether this trustee is running and {@link #mayDecrypt} in the newest state. */
  public boolean isDecrypting() {
    return !publisher.isStopped() && mayDecrypt(getNewestSnapshot());
  }

  /** Returns empty if this trustee has no valid key share. */
  public Optional<AggregateShare> createAggregateShare(AggregateDecryption aggregate) {
    return prover.createAggregateShare(getNewestSnapshot().getCeremony(self.role()), aggregate);
  }

  /** Verifies the sealed list and durably makes it the only one that this trustee decrypts. */
  ListHandle bindSealedList(ElectionSnapshot snapshot) throws IOException {
    ListHandle sealedList = pipeline.verifySealedList(snapshot);
    guard.persistCheckpoint();
    directory.bindDecryptedList(snapshot.getSealedListHash().orElseThrow());
    return sealedList;
  }
}
