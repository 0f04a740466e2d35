package org.mixvote.board.ledger;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.tlog.key.Signature;

/**
 * Signs the head of this replica's own durable log in its heartbeats, and collects a quorum of
 * signatures from the heartbeats of its peers.
 */
public final class CheckpointCertifier {
  /** The number of heights for which signatures are kept, both behind and ahead of the log. */
  private static final int WINDOW_SIZE = 16;

  /** A tick ages during its own height and the next; the third allows for their variation. */
  private static final int TICK_LIFETIME_HEIGHT_COUNT = 3;

  private static final long MAXIMUM_HEIGHT_DELAY_MILLIS = 30_000;

  private static final class Candidate {
    final Checkpoint checkpoint;
    final byte[] signedBytes;
    final Map<Integer, ReplicaSignature> signatures = new TreeMap<>();

    Candidate(Checkpoint checkpoint) {
      this.checkpoint = checkpoint;
      this.signedBytes = checkpoint.toNoteText();
    }
  }

  private final ReplicaContext context;
  private final Ledger ledger;
  private final NavigableMap<Long, Candidate> candidatesByHeight = new TreeMap<>();
  private final List<NavigableMap<Long, Signature>> earlySignatures;
  private Optional<CertifiedCheckpoint> certified;
  private long lastCertificationMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  private Heartbeat heartbeat = new Heartbeat(0, false, Optional.empty());
  private long nextHeartbeatMillis;

  public CheckpointCertifier(ReplicaContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    this.earlySignatures = context.createPerReplica(TreeMap::new);
    this.certified = context.getStore().readCheckpoint();
  }

  public Optional<CertifiedCheckpoint> getCertifiedCheckpoint() {
    return certified;
  }

  public long getCertifiedSize() {
    return certified.isPresent() ? certified.get().getSize() : 0;
  }

  /**
   * Returns whether a checkpoint was certified recently, and the log's last tick is recent. Both
   * limits grow on a slow board, which would otherwise refuse every voter while its ticks close the
   * polls.
   */
  public boolean hasRecentCheckpoint() {
    BoardTimeouts timeouts = context.getTimeouts();
    long tickAgeMillis = context.getHost().getWallTimeMillis() - ledger.getLastTickMillis();
    long delayMillis =
        Math.clamp(
            ledger.getSustainedTickGapMillis() - 2 * timeouts.tickIntervalMillis(),
            0,
            MAXIMUM_HEIGHT_DELAY_MILLIS);
    long stalenessMillis = timeouts.getStalenessMillis() + TICK_LIFETIME_HEIGHT_COUNT * delayMillis;
    return context.getNowMillis() - lastCertificationMillis <= stalenessMillis
        && tickAgeMillis <= stalenessMillis + timeouts.clockSkewMillis();
  }

  public void onHeartbeat(int peerIndex, Heartbeat received) {
    if (received.checkpointSignature().isEmpty()) {
      return;
    }
    Signature signature = received.checkpointSignature().get();
    Candidate candidate = candidatesByHeight.get(received.height());
    if (candidate != null) {
      addPeerSignature(candidate, new ReplicaSignature(peerIndex, signature));
    } else if (received.height() >= ledger.getHeight()) {
      putBounded(earlySignatures.get(peerIndex), received.height(), signature);
    }
  }

  /** Stores and publishes a verified checkpoint of this log that exceeds the certified size. */
  public void saveCheckpoint(CertifiedCheckpoint checkpoint) {
    context.getStore().writeCheckpoint(checkpoint);
    // Only a final log is served after a restart without a newer checkpoint.
    if (ledger.isFinal()) {
      context.syncStore();
    }
    certified = Optional.of(checkpoint);
    context.getHost().onCheckpointCertified(checkpoint);
  }

  public void onPeerConnected(int peerIndex) {
    context.getHost().sendMessage(peerIndex, heartbeat);
  }

  /** Sends a heartbeat if one is due or its content has changed. Signs only if {@code isVoting}. */
  public void runStep(boolean isVoting) {
    if (heartbeat.height() != ledger.getHeight() || heartbeat.isVoting() != isVoting) {
      Candidate head = getHeadCandidate();
      Optional<ReplicaSignature> signature =
          isVoting
              ? Optional.of(context.getAuthenticator().signMessage(head.signedBytes))
              : Optional.empty();
      heartbeat =
          new Heartbeat(ledger.getHeight(), isVoting, signature.map(ReplicaSignature::signature));
      broadcastHeartbeat();
      signature.ifPresent(value -> addValidSignature(head, value));
      addEarlySignatures(head);
    }
    if (context.pollDeadline(nextHeartbeatMillis)) {
      broadcastHeartbeat();
    }
  }

  private void broadcastHeartbeat() {
    BoardTimeouts timeouts = context.getTimeouts();
    nextHeartbeatMillis =
        context.getNowMillis()
            + Math.min(timeouts.roundTimeoutMillis(), timeouts.tickIntervalMillis());
    context.getHost().broadcastMessage(heartbeat);
  }

  private Candidate getHeadCandidate() {
    Candidate head = candidatesByHeight.get(ledger.getHeight());
    if (head == null) {
      head =
          new Candidate(
              new Checkpoint(context.getIdentity().logId(), ledger.getSize(), ledger.getRoot()));
      putBounded(candidatesByHeight, ledger.getHeight(), head);
    }
    return head;
  }

  private void addEarlySignatures(Candidate head) {
    for (int peerIndex = 0; peerIndex < earlySignatures.size(); peerIndex++) {
      Signature signature = earlySignatures.get(peerIndex).remove(ledger.getHeight());
      if (signature != null) {
        addPeerSignature(head, new ReplicaSignature(peerIndex, signature));
      }
    }
  }

  private void addPeerSignature(Candidate candidate, ReplicaSignature signature) {
    if (candidate.checkpoint.size() > getCertifiedSize()
        && !candidate.signatures.containsKey(signature.replicaIndex())
        && context.tryChargeSignatures(signature.replicaIndex(), 1)
        && context.getAuthenticator().isValidSignature(candidate.signedBytes, signature)) {
      addValidSignature(candidate, signature);
    }
  }

  private void addValidSignature(Candidate candidate, ReplicaSignature signature) {
    candidate.signatures.put(signature.replicaIndex(), signature);
    if (candidate.checkpoint.size() > getCertifiedSize()
        && candidate.signatures.size() >= context.getQuorumSize()) {
      lastCertificationMillis = context.getNowMillis();
      saveCheckpoint(
          new CertifiedCheckpoint(
              candidate.checkpoint, List.copyOf(candidate.signatures.values())));
    }
  }

  private static <T> void putBounded(NavigableMap<Long, T> window, long height, T value) {
    window.put(height, value);
    if (window.size() > WINDOW_SIZE) {
      window.pollFirstEntry();
    }
  }
}
