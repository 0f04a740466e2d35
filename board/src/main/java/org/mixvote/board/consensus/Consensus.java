package org.mixvote.board.consensus;

import java.util.List;
import java.util.Optional;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.health.PeerProber;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.ForwardReceiver;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.StateMachine;

/**
 * The rules of IBFT (Moniz, arXiv 2002.03613), one height at a time. Receiving a message only
 * records it; {@link #runStep} then evaluates every rule, so the order of arrival does not matter.
 */
public final class Consensus {
  private final ReplicaContext context;
  private final Ledger ledger;
  private final PeerTable peers;
  private final PeerProber prober;
  private final BlockBuilder builder;
  private final BlockPreverifier preverifier;
  private final ProposalValidator validator;
  private final RoundTimer timer;
  private final BlockPacer pacer;
  private final FutureMessages futureMessages;
  private InstanceMessages messages;
  private Voter voter;
  private long firstStepMillis = Long.MAX_VALUE;
  private int refusedRound = VoteStatement.NO_ROUND;
  private int receivedRound = VoteStatement.NO_ROUND;
  private long proposalArrivalMillis;
  private long lastTransferMillis;

  /** The proposals that this replica has refused at this height, since its timer last expired. */
  private int refusalCount;

  /** The preverifier's busy time at the start of this round. */
  private long roundBusyMillis;

  public Consensus(
      ReplicaContext context,
      StateMachine stateMachine,
      Ledger ledger,
      Mempool mempool,
      ForwardReceiver forwardReceiver,
      PeerTable peers,
      PeerProber prober) {
    this.context = context;
    this.ledger = ledger;
    this.peers = peers;
    this.prober = prober;
    this.builder = new BlockBuilder(context, stateMachine, ledger, mempool);
    this.preverifier = new BlockPreverifier(context, stateMachine, mempool);
    this.validator = new ProposalValidator(context, stateMachine, ledger, mempool, peers);
    this.timer = new RoundTimer(context, mempool, prober::getHeightMillis);
    this.pacer = new BlockPacer(context, stateMachine, mempool, forwardReceiver, timer);
    this.futureMessages = new FutureMessages(context);
    this.messages = new InstanceMessages(context, ledger);
    VoteRecord stored = context.getStore().readVoteRecord();
    this.voter =
        new Voter(
            context,
            ledger,
            messages,
            stored.height() == ledger.getHeight()
                ? stored
                : VoteRecord.ofHeight(ledger.getHeight()));
  }

  public void onMessage(int peerIndex, ConsensusMessage message) {
    if (message.getHeight() == ledger.getHeight()) {
      messages.addPeerMessage(peerIndex, message);
    } else if (message.getHeight() > ledger.getHeight()) {
      futureMessages.addMessage(peerIndex, message);
    }
  }

  /** Must follow every block that the ledger applies. */
  public void startNextHeight(Block decided) {
    lastTransferMillis = context.estimateTransferMillis(decided);
    roundBusyMillis = preverifier.getBusyMillis();
    timer.onHeightDecided();
    pacer.onHeightDecided();
    messages = new InstanceMessages(context, ledger);
    voter = new Voter(context, ledger, messages, VoteRecord.ofHeight(ledger.getHeight()));
    refusalCount = 0;
    refusedRound = VoteStatement.NO_ROUND;
    receivedRound = VoteStatement.NO_ROUND;
    futureMessages.moveMessages(ledger.getHeight(), messages);
  }

  /** Returns the decision of this height. A replica that does not vote learns it too. */
  public Optional<CertifiedBlock> findDecidedBlock() {
    return isPreverifying() ? Optional.empty() : messages.findDecidedBlock();
  }

  /** Returns whether applying a block now might repeat checks that run in the background. */
  public boolean isPreverifying() {
    return preverifier.isRunning();
  }

  /** Returns how long this replica has verified proposed entries in its current round. */
  public long getVerificationMillis() {
    return preverifier.getBusyMillis() - roundBusyMillis;
  }

  /** Returns the highest round that a quorum is known to have reached. */
  public int getActiveRound() {
    return messages.getRoundReachedBy(context.getQuorumSize());
  }

  /** Proposes and votes as the recorded messages allow. Only a voting replica may call it. */
  public void runStep() {
    firstStepMillis = Math.min(firstStepMillis, context.getNowMillis());
    joinHigherRound();
    leaveSlowLeader();
    proposeBlock();
    prepareProposal();
    commitPreparedBlock();
    expireRound();
    voter.retransmitMessages(timer.getRetransmissionIntervalMillis());
  }

  /** Follows f + 1 replicas, one of which is honest, to a higher round. */
  private void joinHigherRound() {
    int round =
        Math.max(
            voter.getRound(),
            messages.getRoundReachedBy(context.getIdentity().getWeakQuorumSize()));
    // A disk adopted from another replica starts in a round for which it holds no vote.
    if (round > voter.getRound() || (round > 0 && !voter.hasReached(VotePhase.ROUND_CHANGE))) {
      changeRound(round);
    }
  }

  /** Leaves before any PREPARE, because the author of a prepared block would lead again. */
  private void leaveSlowLeader() {
    int round = voter.getRound();
    int leaderIndex = ledger.getLeaderIndex(round);
    boolean isSlow =
        round == 0 ? prober.isSuspectedByWeakQuorum(leaderIndex) : prober.isSlowPeer(leaderIndex);
    if (isSlow
        && round <= Math.min(getActiveRound(), context.getIdentity().getFaultCount())
        && !voter.hasReached(VotePhase.PREPARE)) {
      changeRound(round + 1);
    }
  }

  private void changeRound(int round) {
    timer.stopRound();
    roundBusyMillis = preverifier.getBusyMillis();
    voter.castRoundChange(round);
  }

  private void proposeBlock() {
    int round = voter.getRound();
    if (ledger.getLeaderIndex(round) != context.getReplicaIndex()
        || voter.hasReached(VotePhase.PREPARE)
        || messages.findProposal(round).isPresent()
        || !pacer.pollProposalTime(round)) {
      return;
    }
    if (round > 0) {
      messages.buildJustifiedProposal(round, builder::buildBlock).ifPresent(this::sendProposal);
    } else {
      sendProposal(new Proposal(0, builder.buildBlock(), List.of(), List.of()));
    }
  }

  /**
   * A proposal is not a vote, and leaves before the fsync: a crash here can cause a second
   * proposal, but no second PREPARE. The builder has validated a fresh block.
   */
  private void sendProposal(Proposal proposal) {
    pacer.onProposalSent(proposal.block());
    context.getHost().broadcastMessage(proposal);
    messages.addValidMessage(proposal);
    if (proposal.isFresh()) {
      voter.castPrepare(proposal.block());
    }
  }

  private void prepareProposal() {
    int round = voter.getRound();
    Optional<Proposal> proposal = messages.findProposal(round);
    if (proposal.isEmpty() || refusedRound == round || voter.hasReached(VotePhase.PREPARE)) {
      return;
    }
    if (receivedRound != round) {
      receivedRound = round;
      proposalArrivalMillis = context.getNowMillis();
    }
    BlockPreverifier.Status status = preverifier.pollStatus(proposal.get().block());
    if (status == BlockPreverifier.Status.PENDING) {
      return;
    }
    Optional<Refusal> refusal =
        status == BlockPreverifier.Status.VALID
            ? validator.validateProposal(proposal.get(), proposalArrivalMillis)
            : Optional.of(Refusal.INVALID_ENTRY);
    if (refusal.isPresent()) {
      refusedRound = round;
      refusalCount++;
      context.getHost().onProposalRefused(proposal.get(), refusal.get());
    } else {
      voter.castPrepare(proposal.get().block());
    }
  }

  private void commitPreparedBlock() {
    if (!voter.hasReached(VotePhase.COMMIT)) {
      messages.findPreparedBlock(voter.getRound()).ifPresent(voter::castCommit);
    }
  }

  /**
   * A round's timer runs only once a quorum has reached the round, so neither rounds nor timeouts
   * grow while the quorum is lost. Expiring early is always safe.
   */
  private void expireRound() {
    int round = voter.getRound();
    if (round > getActiveRound()) {
      return;
    }
    // The limit keeps rounds from racing while every proposal is refused.
    boolean hasRefusedEarlyRound =
        refusedRound == round && refusalCount <= context.getIdentity().getWeakQuorumSize();
    // Replicas that start together learn only a moment later that the leader votes too.
    boolean isStarting =
        context.getNowMillis() - firstStepMillis < context.getTimeouts().roundTimeoutMillis();
    boolean isLeaderAbsent =
        !isStarting
            && !voter.hasReached(VotePhase.PREPARE)
            && !peers.canLead(ledger.getLeaderIndex(round));
    long transferMillis =
        messages
            .findProposal(round)
            .map(proposal -> context.estimateTransferMillis(proposal.block()))
            .orElse(0L);
    long workMillis = lastTransferMillis + transferMillis + getVerificationMillis();
    if (timer.pollExpiry(round, ledger.getLeaderIndex(round), workMillis)) {
      refusalCount = 0;
      changeRound(round + 1);
    } else if (hasRefusedEarlyRound || isLeaderAbsent) {
      changeRound(round + 1);
    }
  }
}
