package org.mixvote.board.core;

import java.util.List;
import java.util.Optional;
import org.mixvote.board.consensus.Consensus;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.health.LeaderMonitor;
import org.mixvote.board.health.PeerProber;
import org.mixvote.board.ledger.CheckpointCertifier;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.ForwardReceiver;
import org.mixvote.board.mempool.ForwardSender;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.mempool.PreviewVerifier;
import org.mixvote.board.mempool.RelaySender;
import org.mixvote.board.mempool.Submissions;
import org.mixvote.board.message.BlockRequest;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.ForkProof;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Heartbeat;
import org.mixvote.board.message.JoinReply;
import org.mixvote.board.message.JoinRequest;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Preview;
import org.mixvote.board.message.Probe;
import org.mixvote.board.recovery.BlockFetcher;
import org.mixvote.board.recovery.BlockServer;
import org.mixvote.board.recovery.ForkDetector;
import org.mixvote.board.recovery.NonceRateLimiter;
import org.mixvote.board.recovery.Rejoin;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Participation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;

/**
 * All protocol logic of one replica. It is deterministic, single-threaded, and does I/O only
 * through its {@link ReplicaContext}. After any input the host calls {@link #runStep}. After any
 * exception the host must discard the core.
 */
public final class ReplicaCore {
  private final ReplicaContext context;
  private final Ledger ledger;
  private final PeerTable peers;
  private final PeerProber prober;
  private final LeaderMonitor leaderMonitor;
  private final Mempool mempool;
  private final Submissions submissions;
  private final ForwardSender forwardSender;
  private final RelaySender relaySender;
  private final ForwardReceiver forwardReceiver;
  private final PreviewVerifier previewVerifier;
  private final Consensus consensus;
  private final CheckpointCertifier certifier;
  private final BlockServer blockServer;
  private final BlockFetcher blockFetcher;
  private final ForkDetector forkDetector;
  private final Rejoin rejoin;

  /**
   * Replays the stored log into the empty {@code application}.
   *
   * @param nonce a value that no earlier start of this replica has used
   */
  public ReplicaCore(ReplicaContext context, StateMachine application, Hash nonce) {
    this.context = context;
    StateMachine stateMachine = new NonceRateLimiter(context, application);
    ledger = Ledger.load(context, stateMachine);
    peers = new PeerTable(context);
    prober = new PeerProber(context, peers, nonce);
    leaderMonitor = new LeaderMonitor(context, prober::getHeightMillis, ledger.getLeaderIndex(0));
    mempool = new Mempool(context);
    submissions = new Submissions(context, stateMachine, ledger, mempool);
    forwardSender = new ForwardSender(context, mempool);
    relaySender = new RelaySender(context, mempool);
    Preverifier preverifier = new Preverifier(context.getAuthenticator(), stateMachine);
    forwardReceiver = new ForwardReceiver(context, mempool, preverifier, peers, submissions);
    previewVerifier = new PreviewVerifier(context, preverifier);
    consensus =
        new Consensus(context, stateMachine, ledger, mempool, forwardReceiver, peers, prober);
    certifier = new CheckpointCertifier(context, ledger);
    blockServer = new BlockServer(context, ledger);
    forkDetector = new ForkDetector(context, certifier, application.hasForkAlarm());
    rejoin = new Rejoin(context, ledger, peers, certifier, forkDetector, nonce);
    blockFetcher =
        new BlockFetcher(
            context, ledger, peers, preverifier, this::appendBlocks, rejoin::onConflictingBlock);
    if (ledger.getHeight() > 0) {
      peers.recordCertificate(context.getStore().readBlock(ledger.getHeight() - 1));
    }
  }

  /** Handles a message from the authenticated replica {@code peerIndex}, which may be Byzantine. */
  public void onMessage(int peerIndex, Message message) {
    peers.recordMessage(peerIndex, message);
    switch (message) {
      case ConsensusMessage consensusMessage -> consensus.onMessage(peerIndex, consensusMessage);
      case Heartbeat heartbeat -> certifier.onHeartbeat(peerIndex, heartbeat);
      case Forward forward -> forwardReceiver.onForward(peerIndex, forward);
      case Preview preview -> {
        if (peerIndex == ledger.getLeaderIndex(consensus.getActiveRound())) {
          previewVerifier.onPreview(preview);
        }
      }
      case BlockRequest request -> blockServer.onRequest(peerIndex, request);
      case BlockResponse response -> blockFetcher.onResponse(peerIndex, response);
      case JoinRequest request -> rejoin.onRequest(peerIndex, request);
      case JoinReply reply -> rejoin.onReply(peerIndex, reply);
      case Probe probe -> prober.onProbe(peerIndex, probe);
      case ForkProof proof -> forkDetector.onProof(peerIndex, proof);
    }
  }

  /** An optional hint that saves waiting for a retransmission. */
  public void onPeerConnected(int peerIndex) {
    certifier.onPeerConnected(peerIndex);
    rejoin.onPeerConnected(peerIndex);
    forwardSender.onPeerConnected(peerIndex);
    forkDetector.onPeerConnected(peerIndex);
  }

  /** An optional hint that saves waiting for the round timeout if the peer is the leader. */
  public void onPeerDisconnected(int peerIndex) {
    peers.recordDisconnection(peerIndex);
  }

  /** Submits a preverified entry; {@link ReplicaHost#onSubmissionResolved} reports the result. */
  public void submitEntry(Entry entry) {
    if (rejoin.getParticipation().isCaughtUp()) {
      submissions.submitEntry(entry);
    } else {
      context
          .getHost()
          .onSubmissionResolved(
              entry.getLeafHash(),
              new SubmissionResult.Unavailable("the replica has not caught up since its start"));
    }
  }

  /**
   * Acts on the inputs so far and on expired timers. Returns the monotonic time, possibly in the
   * past, at which the host must call it again if no input arrives.
   */
  public long runStep() {
    consensus.findDecidedBlock().ifPresent(decided -> appendBlocks(List.of(decided)));
    rejoin.runStep();
    forkDetector.runStep(rejoin.getParticipation().isCaughtUp());
    boolean isVoting = rejoin.getParticipation() == Participation.VOTING;
    certifier.runStep(isVoting);
    prober.runStep(rejoin.getParticipation(), leaderMonitor.findSuspectedLeader());
    submissions.resolveCertified(certifier.getCertifiedSize());
    if (consensus.findDecidedBlock().isPresent()) {
      context.scheduleImmediateStep();
    } else if (isVoting) {
      consensus.runStep();
    }
    int leaderIndex = ledger.getLeaderIndex(consensus.getActiveRound());
    forwardSender.runStep(ledger.getHeight(), leaderIndex);
    boolean bypassesLeader =
        !peers.canLead(leaderIndex)
            || leaderMonitor.findSuspectedLeader().equals(Optional.of(leaderIndex));
    if (leaderIndex != context.getReplicaIndex()) {
      relaySender.runStep(
          ledger.getHeight(),
          bypassesLeader ? 0 : leaderMonitor.getAllowedWaitMillis(),
          () -> prober.selectRelays(leaderIndex));
    }
    // While rounds fail, previews of later blocks would only delay the votes.
    if (consensus.getActiveRound() == 0) {
      forwardSender.sendPreview();
    }
    forwardReceiver.runStep();
    if (isVoting) {
      previewVerifier.runStep();
    }
    if (!consensus.isPreverifying()) {
      blockFetcher.runStep(bypassesLeader);
    }
    blockServer.runStep();
    return context.takeNextDeadline();
  }

  /** See {@link ForkDetector#findFork}. */
  public Optional<VerificationException> findFork() {
    return forkDetector.findFork();
  }

  public BoardStatus getStatus() {
    int round = consensus.getActiveRound();
    return new BoardStatus(
        rejoin.getParticipation(),
        rejoin.isReady(),
        ledger.getHeight(),
        round,
        ledger.getLeaderIndex(round),
        ledger.getSize(),
        certifier.getCertifiedSize(),
        ledger.getLastTickMillis(),
        mempool.getEntryCount(),
        rejoin.isDiskIntact(),
        context.getFsyncMillis(),
        prober.isSlow(),
        prober.getStatuses());
  }

  private void appendBlocks(List<CertifiedBlock> blocks) {
    if (!blocks.isEmpty()) {
      ledger.appendBlocks(blocks, this::onBlockApplied);
    }
  }

  private void onBlockApplied(CertifiedBlock decided) {
    peers.recordCertificate(decided);
    long oldestSendMillis = submissions.onBlockApplied(decided.block());
    forwardReceiver.onBlockApplied();
    leaderMonitor.recordBlock(decided.block(), oldestSendMillis, consensus.getVerificationMillis());
    rejoin.onBlockApplied(decided.block());
    consensus.startNextHeight(decided.block());
  }
}
