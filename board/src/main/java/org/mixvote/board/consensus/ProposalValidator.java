package org.mixvote.board.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.Mempool;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;

/** Decides whether this replica sends a PREPARE for a justified proposal at the next height. */
final class ProposalValidator {
  private final ReplicaContext context;
  private final StateMachine stateMachine;
  private final Ledger ledger;
  private final Mempool mempool;
  private final CensorshipRule censorshipRule;

  ProposalValidator(
      ReplicaContext context,
      StateMachine stateMachine,
      Ledger ledger,
      Mempool mempool,
      PeerTable peers) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.ledger = ledger;
    this.mempool = mempool;
    this.censorshipRule = new CensorshipRule(context, mempool, peers);
  }

  /**
   * Validates {@code proposal}, which arrived at {@code arrivalMillis} and has passed
   * preverification since.
   */
  Optional<Refusal> validateProposal(Proposal proposal, long arrivalMillis) {
    return validateHeader(proposal).or(() -> validateEntries(proposal, arrivalMillis));
  }

  private Optional<Refusal> validateHeader(Proposal proposal) {
    Block block = proposal.block();
    if (!block.getPreviousRoot().equals(ledger.getRoot())) {
      return Optional.of(Refusal.WRONG_PREVIOUS_ROOT);
    }
    if (block.getEntries().size() > context.getLimits().blockEntryCount()) {
      return Optional.of(Refusal.TOO_MANY_ENTRIES);
    }
    if (block.getTimeMillis() <= ledger.getLastTickMillis()) {
      return Optional.of(Refusal.NON_MONOTONIC_TICK);
    }
    if (proposal.isFresh() && block.getAuthorIndex() != ledger.getLeaderIndex(proposal.round())) {
      return Optional.of(Refusal.WRONG_AUTHOR);
    }
    if (!proposal.isFresh() || carriesDueEntry(block)) {
      return Optional.empty();
    }
    if (!matchesLocalClock(block.getTimeMillis())) {
      return Optional.of(Refusal.CLOCK_SKEW);
    }
    return stateMachine
        .getDueEntries()
        .findDueEntry(block.getTimeMillis())
        .map(_ -> Refusal.OMITTED_DUE_ENTRY);
  }

  private boolean carriesDueEntry(Block block) {
    long localMillis = context.getHost().getWallTimeMillis();
    long skewMillis = context.getTimeouts().clockSkewMillis();
    return block.getTimeMillis() == ledger.getLastTickMillis() + 1
        && !block.getPayload().isEmpty()
        && stateMachine
            .getDueEntries()
            .isDue(
                block.getPayload().getFirst(),
                localMillis - skewMillis,
                Math.max(localMillis + skewMillis, block.getTimeMillis()));
  }

  /**
   * The smallest monotonic tick is never too early, even if the last one was ahead of this clock.
   */
  private boolean matchesLocalClock(long timeMillis) {
    long localMillis = context.getHost().getWallTimeMillis();
    long skewMillis = context.getTimeouts().clockSkewMillis();
    return timeMillis >= localMillis - skewMillis
        && timeMillis <= Math.max(localMillis + skewMillis, ledger.getLastTickMillis() + 1);
  }

  private Optional<Refusal> validateEntries(Proposal proposal, long arrivalMillis) {
    List<Entry> payload = proposal.block().getPayload();
    Set<Entry> distinctEntries = new HashSet<>(payload);
    if (distinctEntries.size() < payload.size()
        || mempool.findAbsentEntries(payload).stream().anyMatch(this::isLogged)
        || repeatsNonceSigner(payload)) {
      return Optional.of(Refusal.DUPLICATE_ENTRY);
    }
    try (Speculation speculation = stateMachine.beginSpeculation()) {
      for (Entry entry : proposal.block().getEntries()) {
        if (speculation.tryAppend(entry).isPresent()) {
          return Optional.of(Refusal.INVALID_ENTRY);
        }
      }
      return censorshipRule.isViolated(proposal, arrivalMillis, distinctEntries, speculation)
          ? Optional.of(Refusal.CENSORSHIP)
          : Optional.empty();
    }
  }

  private boolean isLogged(Entry entry) {
    return context.getStore().findIndex(entry.getLeafHash()).isPresent();
  }

  private static boolean repeatsNonceSigner(List<Entry> payload) {
    Set<Integer> signers = new HashSet<>();
    for (Entry entry : payload) {
      OptionalInt signer = Preverifier.findNonceSigner(entry);
      if (signer.isPresent() && !signers.add(signer.getAsInt())) {
        return true;
      }
    }
    return false;
  }
}
