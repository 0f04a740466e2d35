package org.mixvote.board.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.CheckpointCertifier;
import org.mixvote.board.message.ForkProof;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;

/**
 * Records that a quorum has signed another log, which takes more than f faults. Only the replica
 * with the longer log can compare two checkpoints, so it sends its peers a {@link ForkProof}.
 */
public final class ForkDetector {
  /** Peers get this many round timeouts to exchange a proof before a conflict is reported. */
  private static final int EXCHANGE_TIMEOUT_COUNT = 4;

  private final ReplicaContext context;
  private final CheckpointCertifier certifier;
  private final boolean hadAlarmAtStart;
  private Optional<ForkProof> proof = Optional.empty();
  private Optional<VerificationException> conflict = Optional.empty();
  private Optional<VerificationException> fork = Optional.empty();
  private long exchangeDeadlineMillis;

  public ForkDetector(
      ReplicaContext context, CheckpointCertifier certifier, boolean hadAlarmAtStart) {
    this.context = context;
    this.certifier = certifier;
    this.hadAlarmAtStart = hadAlarmAtStart;
  }

  /** Returns a {@link ForkException} if a proof is known, or else a conflict that has none. */
  public Optional<VerificationException> findFork() {
    return fork;
  }

  public void onProof(int peerIndex, ForkProof received) {
    if (proof.isEmpty()
        && context.tryChargeSignatures(peerIndex, 2 * context.getReplicaCount())
        && context.isValidCheckpoint(received.smaller())
        && context.isValidCheckpoint(received.larger())
        && received.provesConflict()) {
      publishProof(received);
    }
  }

  public void onPeerConnected(int peerIndex) {
    proof.ifPresent(message -> context.getHost().sendMessage(peerIndex, message));
  }

  /** A conflict stops a replica that is still catching up, unless it started with a fork alarm. */
  public void runStep(boolean hasCaughtUp) {
    boolean mayContinue = hasCaughtUp || hadAlarmAtStart;
    if (conflict.isEmpty() || (mayContinue && fork.isPresent())) {
      return;
    }
    if (context.pollDeadline(exchangeDeadlineMillis)) {
      if (!mayContinue) {
        throw conflict.get();
      }
      fork = conflict;
    }
  }

  /** Returns whether a certified checkpoint or a decided block contradicts this replica's log. */
  boolean hasConflict() {
    return conflict.isPresent();
  }

  /** Returns whether the log, which has reached the verified {@code checkpoint}, extends it. */
  boolean compareCheckpoint(CertifiedCheckpoint checkpoint) {
    long size = checkpoint.getSize();
    Hash ownRoot = context.getStore().readRoot(size);
    if (ownRoot.equals(checkpoint.getRoot())) {
      return true;
    }
    recordConflict(
        "this replica's root at size %s is %s, but a peer holds the certified checkpoint%n%s"
            .formatted(size, ownRoot, new String(checkpoint.toNote(context.getIdentity()), UTF_8)));
    certifier
        .getCertifiedCheckpoint()
        .filter(own -> proof.isEmpty() && own.getSize() >= size)
        .map(
            own ->
                new ForkProof(
                    checkpoint,
                    own,
                    ownRoot,
                    context.getStore().buildConsistencyProof(size, own.getSize())))
        .filter(ForkProof::provesConflict)
        .ifPresent(this::publishProof);
    return false;
  }

  void recordConflict(String description) {
    if (conflict.isEmpty()) {
      conflict = Optional.of(new VerificationException("log.fork", description));
      exchangeDeadlineMillis =
          context.getNowMillis()
              + EXCHANGE_TIMEOUT_COUNT * context.getTimeouts().roundTimeoutMillis();
    }
  }

  private void publishProof(ForkProof verified) {
    proof = Optional.of(verified);
    fork = Optional.of(new ForkException(verified.smaller(), verified.larger()));
    context.getHost().broadcastMessage(verified);
  }
}
