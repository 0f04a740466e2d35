package org.mixvote.board.environment;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.PreparedRoundChange;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;

/**
 * What each peer has said about itself. It guides timers and requests; safety never relies on it.
 */
public final class PeerTable {
  private static final class Peer {
    long height;
    long invalidEntryCount;
    boolean isVoting;
    long lastMessageMillis = ReplicaContext.DISTANT_PAST_MILLIS;
    @Nullable Vote newestVote;
  }

  private final ReplicaContext context;
  private final List<Peer> peers;
  private long quorumAbsenceMillis = ReplicaContext.DISTANT_PAST_MILLIS;

  public PeerTable(ReplicaContext context) {
    this.context = context;
    this.peers = context.createPerReplica(Peer::new);
  }

  public void recordMessage(int peerIndex, Message message) {
    if (!canLead(peerIndex) && !hasVotingQuorum()) {
      quorumAbsenceMillis = context.getNowMillis();
    }
    Peer peer = peers.get(peerIndex);
    peer.lastMessageMillis = context.getNowMillis();
    if (message instanceof Heartbeat heartbeat) {
      peer.height = heartbeat.height();
      peer.isVoting = heartbeat.isVoting();
    } else if (message instanceof ConsensusMessage consensusMessage) {
      peer.height = Math.max(peer.height, consensusMessage.getHeight());
      peer.isVoting = true;
    }
    Message content = message instanceof PreparedRoundChange change ? change.vote() : message;
    if (content instanceof Vote vote && vote.getSignerIndex() == peerIndex) {
      recordVote(vote);
    }
  }

  /** Records the COMMIT votes in the certificate of {@code decided}. */
  public void recordCertificate(CertifiedBlock decided) {
    VoteStatement statement =
        VoteStatement.ofBlock(VotePhase.COMMIT, decided.round(), decided.block());
    decided.signatures().forEach(signature -> recordVote(new Vote(statement, signature)));
  }

  public void recordDisconnection(int peerIndex) {
    peers.get(peerIndex).lastMessageMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  }

  public long getHeight(int peerIndex) {
    return peers.get(peerIndex).height;
  }

  public boolean isReachable(int peerIndex) {
    return context.getNowMillis() - peers.get(peerIndex).lastMessageMillis
        <= context.getTimeouts().getStalenessMillis();
  }

  /** Returns false if no proposal can be expected from {@code replicaIndex}. */
  public boolean canLead(int replicaIndex) {
    return replicaIndex == context.getReplicaIndex()
        || (isReachable(replicaIndex) && peers.get(replicaIndex).isVoting);
  }

  /** Returns the last time at which a peer returned while fewer than a quorum were voting. */
  public long getQuorumAbsenceMillis() {
    return quorumAbsenceMillis;
  }

  /** Returns the newest vote of {@code peerIndex}, unverified: only its signer relies on it. */
  public Optional<Vote> findNewestVote(int peerIndex) {
    return Optional.ofNullable(peers.get(peerIndex).newestVote);
  }

  public void recordInvalidEntry(int peerIndex) {
    peers.get(peerIndex).invalidEntryCount++;
  }

  public long getInvalidEntryCount(int peerIndex) {
    return peers.get(peerIndex).invalidEntryCount;
  }

  private boolean hasVotingQuorum() {
    return IntStream.range(0, peers.size()).filter(this::canLead).count()
        >= context.getQuorumSize();
  }

  private void recordVote(Vote vote) {
    Peer signer = peers.get(vote.getSignerIndex());
    if (signer.newestVote == null || vote.statement().isLaterThan(signer.newestVote.statement())) {
      signer.newestVote = vote;
    }
  }
}
