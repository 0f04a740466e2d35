package org.mixvote.board.consensus;

import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.PreparedRoundChange;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;

/** Casts this replica's votes at one height. Every vote is durable before it is sent or counted. */
final class Voter {
  private static final int ENTRY_COUNT_PER_RETRANSMISSION_INTERVAL = 512;

  private final ReplicaContext context;
  private final Ledger ledger;
  private final InstanceMessages messages;
  private VoteRecord voteRecord;
  private long lastSendMillis = ReplicaContext.DISTANT_PAST_MILLIS;

  /** Continues from {@code voteRecord}, which is empty unless the replica has restarted. */
  Voter(ReplicaContext context, Ledger ledger, InstanceMessages messages, VoteRecord voteRecord) {
    this.context = context;
    this.ledger = ledger;
    this.messages = messages;
    this.voteRecord = voteRecord;
    voteRecord.votes().forEach(vote -> messages.addValidMessage(attachPreparedBlock(vote)));
  }

  int getRound() {
    return voteRecord.round();
  }

  boolean hasReached(VotePhase phase) {
    return voteRecord.hasReached(phase);
  }

  void castRoundChange(int round) {
    castVote(
        voteRecord.withRound(round),
        VoteStatement.ofRoundChange(voteRecord.height(), round, voteRecord.prepared()));
  }

  void castPrepare(Block block) {
    castVote(voteRecord, VoteStatement.ofBlock(VotePhase.PREPARE, getRound(), block));
  }

  void castCommit(CertifiedBlock prepared) {
    castVote(
        voteRecord.withPrepared(prepared),
        VoteStatement.ofBlock(VotePhase.COMMIT, getRound(), prepared.block()));
  }

  /**
   * Repeats this replica's messages of the round, if it has sent none for {@code intervalMillis}.
   * They may carry a block, and a large one lengthens the interval, or its copies would fill a link
   * that is merely slow.
   */
  void retransmitMessages(long intervalMillis) {
    int entryCount =
        voteRecord
            .prepared()
            .map(CertifiedBlock::block)
            .or(() -> messages.findProposal(getRound()).map(Proposal::block))
            .map(block -> block.getEntries().size())
            .orElse(0);
    long delayMillis = intervalMillis * (1 + entryCount / ENTRY_COUNT_PER_RETRANSMISSION_INTERVAL);
    if (voteRecord.votes().isEmpty() || !context.pollDeadline(lastSendMillis + delayMillis)) {
      return;
    }
    if (ledger.getLeaderIndex(getRound()) == context.getReplicaIndex()) {
      messages.findProposal(getRound()).ifPresent(this::retransmitProposal);
    }
    voteRecord.votes().forEach(this::sendVote);
  }

  private void retransmitProposal(Proposal proposal) {
    for (int peerIndex = 0; peerIndex < context.getReplicaCount(); peerIndex++) {
      if (!messages.hasPrepareVote(peerIndex, proposal.round())) {
        context.getHost().sendMessage(peerIndex, proposal);
      }
    }
  }

  private void castVote(VoteRecord baseRecord, VoteStatement statement) {
    Vote vote = context.signVote(statement);
    voteRecord = baseRecord.withVote(vote);
    context.getStore().writeVoteRecord(voteRecord);
    context.syncStore();
    sendVote(vote);
    messages.addValidMessage(attachPreparedBlock(vote));
    context.scheduleImmediateStep();
  }

  private void sendVote(Vote vote) {
    lastSendMillis = context.getNowMillis();
    context.getHost().broadcastMessage(vote);
    int leaderIndex = ledger.getLeaderIndex(vote.getRound());
    if (leaderIndex != context.getReplicaIndex()
        && attachPreparedBlock(vote) instanceof PreparedRoundChange change) {
      context.getHost().sendMessage(leaderIndex, change);
    }
  }

  /** Once the round has its own prepared block, its leader no longer needs the earlier one. */
  private ConsensusMessage attachPreparedBlock(Vote vote) {
    return voteRecord
        .prepared()
        .filter(prepared -> prepared.round() == vote.statement().preparedRound())
        .<ConsensusMessage>map(prepared -> new PreparedRoundChange(vote, prepared))
        .orElse(vote);
  }
}
