package org.mixvote.board.recovery;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.CheckpointCertifier;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.JoinReply;
import org.mixvote.board.message.JoinRequest;
import org.mixvote.board.message.Vote;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Participation;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * Decides when a replica may answer clients and vote after a start.
 *
 * <p>A replica with a stale disk may have sent votes that it no longer holds. The block that logs
 * its fresh nonce is decided after all of them, and heights are not pipelined, so none of those
 * votes is above that block.
 */
public final class Rejoin {
  /** Asks only for a peer's checkpoint: no start has this nonce. */
  private static final JoinRequest CHECKPOINT_REQUEST =
      new JoinRequest(Hash.fromBytes(new byte[Hash.BYTE_COUNT]));

  private final ReplicaContext context;
  private final Ledger ledger;
  private final PeerTable peers;
  private final CheckpointCertifier certifier;
  private final ForkDetector forkDetector;
  private final JoinRequest request;
  private final BitSet repliedPeers = new BitSet();

  /** At most one for each peer, held until the log has reached its size. */
  private final Queue<CertifiedCheckpoint> uncomparedCheckpoints =
      new PriorityQueue<>(Comparator.comparingLong(CertifiedCheckpoint::getSize));

  private DiskStatus diskStatus;
  private Entry nonceEntry;
  private long targetSize;
  private boolean hasCaughtUp;
  private long nextRequestMillis;
  private long nextNonceMillis;
  private long nextCheckpointRequestMillis;

  /** Starts rejoining with a {@code nonce} that no earlier start of this replica has used. */
  public Rejoin(
      ReplicaContext context,
      Ledger ledger,
      PeerTable peers,
      CheckpointCertifier certifier,
      ForkDetector forkDetector,
      Hash nonce) {
    this.context = context;
    this.ledger = ledger;
    this.peers = peers;
    this.certifier = certifier;
    this.forkDetector = forkDetector;
    this.request = new JoinRequest(nonce);
    this.diskStatus = context.getStore().readDiskStatus();
    this.nonceEntry = createNonceEntry(context, nonce);
  }

  public Participation getParticipation() {
    if (!hasCaughtUp) {
      return hasEnoughReplies() ? Participation.CATCHING_UP : Participation.JOINING;
    }
    return diskStatus.isIntact() ? Participation.VOTING : Participation.AWAITING_NONCE;
  }

  /** Returns whether this replica may answer clients. */
  public boolean isReady() {
    return hasCaughtUp
        && certifier.getCertifiedSize() >= targetSize
        && certifier.hasRecentCheckpoint();
  }

  /** Replies in every stage, so that replicas which start together do not wait for each other. */
  public void onRequest(int peerIndex, JoinRequest peerRequest) {
    context
        .getHost()
        .sendMessage(
            peerIndex,
            new JoinReply(
                peerRequest.nonce(),
                certifier.getCertifiedCheckpoint(),
                peers.findNewestVote(peerIndex)));
  }

  public void onReply(int peerIndex, JoinReply reply) {
    if (reply.nonce().equals(CHECKPOINT_REQUEST.nonce())) {
      reply.checkpoint().ifPresent(checkpoint -> onCheckpoint(peerIndex, checkpoint));
      return;
    }
    if (!reply.nonce().equals(request.nonce())
        || repliedPeers.get(peerIndex)
        || !context.tryChargeSignatures(peerIndex, context.getReplicaCount() + 1)
        || !isAuthentic(reply)) {
      return;
    }
    repliedPeers.set(peerIndex);
    reply.checkpoint().ifPresent(uncomparedCheckpoints::add);
    if (!hasCaughtUp && reply.checkpoint().isPresent()) {
      targetSize = Math.max(targetSize, reply.checkpoint().get().getSize());
    }
    if (diskStatus.isIntact() && reply.newestVote().filter(this::isMissingFromDisk).isPresent()) {
      saveDiskStatus(DiskStatus.STALE);
    }
  }

  /** Exchanges checkpoints with a peer whose decided {@code block} extends another log. */
  public void onConflictingBlock(int peerIndex, Block block) {
    forkDetector.recordConflict(
        "the decided %s extends root %s, but this replica's root is %s"
            .formatted(block, block.getPreviousRoot(), ledger.getRoot()));
    context.getHost().sendMessage(peerIndex, CHECKPOINT_REQUEST);
    onRequest(peerIndex, CHECKPOINT_REQUEST);
  }

  public boolean isDiskIntact() {
    return diskStatus.isIntact();
  }

  public void onPeerConnected(int peerIndex) {
    sendRequest(peerIndex);
  }

  public void onBlockApplied(Block block) {
    if (!diskStatus.isIntact() && block.getEntries().contains(nonceEntry)) {
      saveDiskStatus(new DiskStatus(true, block.getHeight() + 1));
      // A logged nonce cannot be logged again, in case a late reply shows another missing vote.
      nonceEntry = createNonceEntry(context, nonceEntry.getLeafHash());
    }
  }

  public void runStep() {
    compareCheckpoints();
    hasCaughtUp |=
        hasEnoughReplies() && ledger.getSize() >= targetSize && !forkDetector.hasConflict();
    long intervalMillis = context.getTimeouts().roundTimeoutMillis();
    if (!hasEnoughReplies() && context.pollDeadline(nextRequestMillis)) {
      nextRequestMillis = context.getNowMillis() + intervalMillis;
      IntStream.range(0, context.getReplicaCount()).forEach(this::sendRequest);
    }
    if (getParticipation() == Participation.AWAITING_NONCE
        && context.pollDeadline(nextNonceMillis)) {
      nextNonceMillis = context.getNowMillis() + intervalMillis;
      context.getHost().broadcastMessage(new Forward(false, List.of(nonceEntry)));
    }
    if (lacksFinalCheckpoint() && context.pollDeadline(nextCheckpointRequestMillis)) {
      nextCheckpointRequestMillis = context.getNowMillis() + intervalMillis;
      context.getHost().broadcastMessage(CHECKPOINT_REQUEST);
    }
  }

  private void compareCheckpoints() {
    long comparableSize = hasCaughtUp ? certifier.getCertifiedSize() : ledger.getSize();
    while (!uncomparedCheckpoints.isEmpty()
        && uncomparedCheckpoints.element().getSize() <= comparableSize) {
      forkDetector.compareCheckpoint(uncomparedCheckpoints.remove());
    }
  }

  /** Without a quorum, only a peer's stored checkpoint can certify the fetched blocks. */
  private boolean lacksFinalCheckpoint() {
    return ledger.isFinal()
        && certifier.getCertifiedSize() < ledger.getSize()
        && !certifier.hasRecentCheckpoint();
  }

  /**
   * Compares {@code checkpoint} with the log, and adopts it if it certifies more of a final log.
   */
  private void onCheckpoint(int peerIndex, CertifiedCheckpoint checkpoint) {
    long comparableSize = lacksFinalCheckpoint() ? ledger.getSize() : certifier.getCertifiedSize();
    if (checkpoint.getSize() <= comparableSize
        && context.tryChargeSignatures(peerIndex, context.getReplicaCount())
        && context.isValidCheckpoint(checkpoint)
        && forkDetector.compareCheckpoint(checkpoint)
        && checkpoint.getSize() > certifier.getCertifiedSize()) {
      certifier.saveCheckpoint(checkpoint);
    }
  }

  private static Entry createNonceEntry(ReplicaContext context, Hash nonce) {
    return Entry.of(context.getAuthenticator().signNonce(nonce).toEntry());
  }

  private void sendRequest(int peerIndex) {
    if (peerIndex != context.getReplicaIndex() && !repliedPeers.get(peerIndex)) {
      context.getHost().sendMessage(peerIndex, request);
    }
  }

  private boolean hasEnoughReplies() {
    return repliedPeers.cardinality() >= 2 * context.getIdentity().getFaultCount();
  }

  private boolean isAuthentic(JoinReply reply) {
    return reply.checkpoint().map(context::isValidCheckpoint).orElse(true)
        && reply
            .newestVote()
            .map(
                vote ->
                    vote.getSignerIndex() == context.getReplicaIndex() && context.isValidVote(vote))
            .orElse(true);
  }

  /** An earlier vote proves nothing: the disk keeps only those of the newest round. */
  private boolean isMissingFromDisk(Vote vote) {
    List<Vote> storedVotes = context.getStore().readVoteRecord().votes();
    return vote.getHeight() >= diskStatus.firstVotingHeight()
        && (storedVotes.isEmpty()
            || vote.statement().isLaterThan(storedVotes.getLast().statement()));
  }

  private void saveDiskStatus(DiskStatus status) {
    context.getStore().writeDiskStatus(status);
    context.syncStore();
    diskStatus = status;
  }
}
