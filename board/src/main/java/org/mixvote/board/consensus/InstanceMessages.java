package org.mixvote.board.consensus;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.PreparedRoundChange;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.common.Hash;

/**
 * The authentic, justified messages of one height. It keeps one of each kind per replica, so its
 * size does not depend on what Byzantine peers send.
 */
final class InstanceMessages {
  private final ReplicaContext context;
  private final Ledger ledger;
  private final VoteTable roundChanges;
  private final VoteTable prepares;
  private final VoteTable commits;
  private final Map<Integer, Proposal> proposalsByLeader = new TreeMap<>();
  private final Map<Integer, CertifiedBlock> preparedBySigner = new TreeMap<>();
  private int highestProposalRound;

  InstanceMessages(ReplicaContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    this.roundChanges = new VoteTable(context.getQuorumSize());
    this.prepares = new VoteTable(context.getQuorumSize());
    this.commits = new VoteTable(context.getQuorumSize());
  }

  /** Adds {@code message} unless it is redundant or invalid. */
  void addPeerMessage(int peerIndex, ConsensusMessage message) {
    boolean isAcceptable =
        switch (message) {
          case Proposal proposal -> isAcceptableProposal(peerIndex, proposal);
          case Vote vote -> !lacksPreparedBlock(vote) && isAcceptableVote(peerIndex, vote);
          case PreparedRoundChange change ->
              isAcceptableVote(peerIndex, change.vote())
                  && context.tryChargeSignatures(peerIndex, change.prepared().signatures().size())
                  && context.isValidCertificate(VotePhase.PREPARE, change.prepared());
        };
    if (isAcceptable) {
      addValidMessage(message);
    }
  }

  void addValidMessage(ConsensusMessage message) {
    switch (message) {
      case Proposal proposal -> {
        proposalsByLeader.put(ledger.getLeaderIndex(proposal.round()), proposal);
        highestProposalRound = Math.max(highestProposalRound, proposal.round());
      }
      case Vote vote -> getTable(vote.getPhase()).addVote(vote);
      case PreparedRoundChange change -> {
        roundChanges.addVote(change.vote());
        preparedBySigner.put(change.vote().getSignerIndex(), change.prepared());
      }
    }
  }

  Optional<Proposal> findProposal(int round) {
    return Optional.ofNullable(proposalsByLeader.get(ledger.getLeaderIndex(round)))
        .filter(proposal -> proposal.round() == round);
  }

  Optional<CertifiedBlock> findPreparedBlock(int round) {
    return prepares.getQuorumRound() == round
        ? prepares.findCertificate(this::findBlock)
        : Optional.empty();
  }

  /** Returns a block that extends the log and has a COMMIT quorum from any round. */
  Optional<CertifiedBlock> findDecidedBlock() {
    return commits
        .findCertificate(this::findBlock)
        .filter(decided -> ledger.isExtendedBy(decided.block()));
  }

  boolean hasPrepareVote(int signerIndex, int round) {
    return !prepares
        .findVotes(vote -> vote.getSignerIndex() == signerIndex && vote.getRound() >= round)
        .isEmpty();
  }

  /**
   * Returns the highest round that {@code replicaCount} replicas, at most a quorum, have reached.
   */
  int getRoundReachedBy(int replicaCount) {
    return Math.max(highestProposalRound, roundChanges.getRoundReachedBy(replicaCount));
  }

  /**
   * Builds this replica's proposal for {@code round} above 0, once a quorum has changed to it. The
   * block is the highest prepared one, or else comes from {@code freshBlockSupplier}.
   */
  Optional<Proposal> buildJustifiedProposal(int round, Supplier<Block> freshBlockSupplier) {
    List<Vote> votes = roundChanges.findVotes(vote -> vote.getRound() == round);
    if (votes.size() < context.getQuorumSize()) {
      return Optional.empty();
    }
    Vote highest = findHighestPrepared(votes);
    if (highest.statement().preparedRound() == VoteStatement.NO_ROUND) {
      return Optional.of(new Proposal(round, freshBlockSupplier.get(), votes, List.of()));
    }
    CertifiedBlock prepared = requireNonNull(preparedBySigner.get(highest.getSignerIndex()));
    return Optional.of(new Proposal(round, prepared.block(), votes, prepared.signatures()));
  }

  /** A leader counts a ROUND-CHANGE that names a prepared block only together with that block. */
  private boolean lacksPreparedBlock(Vote vote) {
    return vote.statement().preparedRound() != VoteStatement.NO_ROUND
        && ledger.getLeaderIndex(vote.getRound()) == context.getReplicaIndex();
  }

  private boolean isAcceptableVote(int peerIndex, Vote vote) {
    VoteTable table = getTable(vote.getPhase());
    boolean exceedsQuorum =
        vote.getPhase() != VotePhase.ROUND_CHANGE && vote.getRound() <= table.getQuorumRound();
    return vote.getSignerIndex() == peerIndex
        && !exceedsQuorum
        && table.isNewer(vote)
        && context.tryChargeSignatures(peerIndex, 1)
        && context.isValidVote(vote);
  }

  private boolean isAcceptableProposal(int peerIndex, Proposal proposal) {
    Proposal previous = proposalsByLeader.get(peerIndex);
    return peerIndex == ledger.getLeaderIndex(proposal.round())
        && (previous == null || previous.round() < proposal.round())
        && context.tryChargeSignatures(
            peerIndex, proposal.roundChanges().size() + proposal.prepareSignatures().size())
        && isJustified(proposal);
  }

  /** The predicate JustifyPrePrepare of IBFT. */
  private boolean isJustified(Proposal proposal) {
    List<Vote> votes = proposal.roundChanges();
    if (proposal.round() == 0) {
      return votes.isEmpty() && proposal.isFresh();
    }
    if (!context.hasQuorumOfSigners(votes.stream().map(Vote::signature).toList())
        || !votes.stream().allMatch(vote -> isRoundChangeFor(proposal, vote))) {
      return false;
    }
    VoteStatement highest = findHighestPrepared(votes).statement();
    if (highest.preparedRound() == VoteStatement.NO_ROUND) {
      return proposal.isFresh();
    }
    return context.isValidCertificate(
        VotePhase.PREPARE,
        new CertifiedBlock(
            proposal.block(), highest.preparedRound(), proposal.prepareSignatures()));
  }

  private boolean isRoundChangeFor(Proposal proposal, Vote vote) {
    return vote.getPhase() == VotePhase.ROUND_CHANGE
        && vote.getHeight() == proposal.getHeight()
        && vote.getRound() == proposal.round()
        && context.isValidVote(vote);
  }

  private static Vote findHighestPrepared(List<Vote> votes) {
    return Collections.max(
        votes, Comparator.comparingInt(vote -> vote.statement().preparedRound()));
  }

  private Optional<Block> findBlock(Hash blockHash) {
    return proposalsByLeader.values().stream()
        .map(Proposal::block)
        .filter(block -> block.getHash().equals(blockHash))
        .findFirst();
  }

  private VoteTable getTable(VotePhase phase) {
    return switch (phase) {
      case ROUND_CHANGE -> roundChanges;
      case PREPARE -> prepares;
      case COMMIT -> commits;
    };
  }
}
