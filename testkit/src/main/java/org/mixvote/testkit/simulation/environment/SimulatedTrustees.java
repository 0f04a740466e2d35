package org.mixvote.testkit.simulation.environment;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.testkit.simulation.SimulationContext;
import org.mixvote.testkit.simulation.plan.Fault;

/**
 * Posts what each trustee owes in a given state. Bulk proofs are placeholders, and an honest
 * verdict on one depends only on whether its author was chosen to cheat.
 */
public final class SimulatedTrustees {
  private static final TrusteeId WAIVING_MIXER = TrusteeId.ofMixer(1);

  private final SimulationContext context;
  private final Clients clients;
  private final List<TrusteeId> trustees;
  private final Set<TrusteeId> cheaters = new HashSet<>();
  private final Set<TrusteeId> stallers = new HashSet<>();

  public SimulatedTrustees(SimulationContext context, Clients clients) {
    this.context = context;
    this.clients = clients;
    this.trustees = context.election().getManifest().getTrustees();
    // Mixers come first. The shuffle floor tolerates one excluded mixer of the four.
    for (TrusteeId trustee : trustees) {
      if (trustee.isMixer()
          ? cheaters.isEmpty() && context.scheduler().tryFault(Fault.CHEATING_MIXER, 30)
          : context.plan().isByzantine(trustee.index())
              && context.scheduler().tryFault(Fault.FALSE_VERDICT, 100)) {
        cheaters.add(trustee);
      } else if (trustee.isMixer() && context.scheduler().tryFault(Fault.STALLING_MIXER, 10)) {
        stallers.add(trustee);
      }
    }
  }

  public static Tally createTally(long ballotCount, boolean isCorrect) {
    List<Long> choiceCounts = isCorrect ? List.of(ballotCount, 0L) : List.of(0L, ballotCount);
    return new Tally(ballotCount, 0, List.of(new QuestionTally(choiceCounts, 0)));
  }

  /** Returns whether the shuffle, verdicts and result of {@code trustee} are false. */
  public boolean isCheating(TrusteeId trustee) {
    return cheaters.contains(trustee);
  }

  public void performDuties(ElectionSnapshot snapshot) {
    for (TrusteeId trustee : trustees) {
      if (snapshot.manifest().getShuffleScheme().hasCommitments()) {
        snapshot
            .findCommitment(trustee)
            .ifPresentOrElse(
                review -> postVerdicts(review, true),
                () ->
                    postMessage(
                        trustee, "commitment", factory -> factory.createCommitment(trustee)));
      }
      if (trustee.isMixer() || isCheating(trustee)) {
        postReady(trustee, snapshot);
      }
      snapshot.getSealedListHash().ifPresent(listHash -> postCount(trustee, listHash, snapshot));
    }
    snapshot
        .cascade()
        .flatMap(Cascade::getLease)
        .ifPresent(
            lease -> {
              postShuffle(lease, snapshot.turnout().voterCount());
              if (snapshot.cascade().flatMap(Cascade::getPendingShuffle).isEmpty()) {
                postFalseOverdue(lease);
              }
            });
    snapshot
        .cascade()
        .map(Cascade::getShuffles)
        .orElse(List.of())
        .forEach(review -> postVerdicts(review, !isCheating(review.getAuthor())));
  }

  /** Tells whether {@code mixer} neither cheats nor stalls, so that it must not be omitted. */
  public boolean isReliable(TrusteeId mixer) {
    return !cheaters.contains(mixer) && !stallers.contains(mixer);
  }

  /** A mixer is silent while it stalls, unless its index is odd and an allowance soon ends that. */
  boolean sendsHeartbeats(TrusteeId mixer, Cascade cascade) {
    OptionalLong allowanceMs = context.election().getManifest().getRules().cascade().allowanceMs();
    return cascade
            .getLease()
            .filter(lease -> lease.holder().equals(mixer) && isStalled(lease))
            .isEmpty()
        || (mixer.index() % 2 != 0
            && allowanceMs.equals(OptionalLong.of(SimulatedRules.SHORT_ALLOWANCE_MS)));
  }

  void postReady(TrusteeId trustee, ElectionSnapshot snapshot) {
    snapshot
        .findReadyAttempt(trustee)
        .ifPresent(
            attempt ->
                postMessage(
                    trustee,
                    List.of("ready", attempt),
                    factory ->
                        attempt == 1 && trustee.equals(WAIVING_MIXER)
                            ? factory.createWaiver(trustee)
                            : factory.createReady(trustee, attempt)));
  }

  void postOverdue(TrusteeId replica, Lease lease) {
    OverdueMessage overdue = new OverdueMessage(lease.number());
    postMessage(replica, overdue, _ -> overdue);
  }

  private boolean isStalled(Lease lease) {
    return stallers.contains(lease.holder()) && lease.attempt() == 1;
  }

  private void postShuffle(Lease lease, int ballotCount) {
    if (!isStalled(lease)) {
      // Few distinct outputs let different seeds share the signatures of all later entries.
      Hash outputHash = PlaceholderMessages.hashName(lease.holder() + " shuffles " + ballotCount);
      postMessage(
          lease.holder(),
          List.of("shuffle", lease.attempt(), lease.inputHash()),
          factory -> factory.createShuffle(lease, ballotCount, outputHash));
    }
  }

  /** A cheating replica reports every lease at once, except that of a stalling mixer. */
  private void postFalseOverdue(Lease lease) {
    for (TrusteeId trustee : trustees) {
      if (!trustee.isMixer() && isCheating(trustee) && !stallers.contains(lease.holder())) {
        postOverdue(trustee, lease);
      }
    }
  }

  private void postVerdicts(Review<?> review, boolean isValid) {
    for (TrusteeId replica : trustees) {
      if (review.awaitsVerdict(replica)) {
        boolean isAcceptance = isValid != isCheating(replica);
        VerdictMessage verdict =
            review.createVerdict(isAcceptance ? Optional.empty() : Optional.of("simulated.proof"));
        postMessage(replica, verdict, _ -> verdict);
      }
    }
  }

  private void postCount(TrusteeId trustee, Hash listHash, ElectionSnapshot snapshot) {
    if (trustee.index() < snapshot.manifest().getCommittee(trustee.role()).threshold()) {
      postShares(trustee, listHash, snapshot);
    }
    if (trustee.isMixer() || !snapshot.count().hasShareThresholds(snapshot.manifest())) {
      return;
    }
    List<IndexRange> shards = snapshot.getShards();
    if (snapshot.count().claims().size() == shards.size()) {
      ResultMessage result =
          new ResultMessage(
              listHash, createTally(snapshot.turnout().voterCount(), !isCheating(trustee)));
      postMessage(trustee, result, _ -> result);
    } else if (trustee.index() < shards.size()) {
      postMessage(
          trustee,
          List.of("plaintexts", listHash),
          factory ->
              factory.createPlaintexts(
                  listHash, trustee.index(), shards.get(trustee.index()).size()));
    }
  }

  private void postShares(TrusteeId trustee, Hash listHash, ElectionSnapshot snapshot) {
    postMessage(
        trustee,
        List.of("share", listHash),
        factory -> factory.createShare(trustee, listHash, snapshot.getShards()));
    for (PlaintextClaim claim : snapshot.count().claims()) {
      Hash claimHash = claim.entry().entryHash();
      postMessage(
          trustee,
          List.of("aggregate share", claimHash),
          factory -> factory.createAggregateShare(listHash, claimHash));
    }
  }

  private void postMessage(
      TrusteeId author, Object key, Function<PlaceholderMessages, TrusteeMessage> factory) {
    clients.submitEntry(context.election().signMessage(author, key, factory));
  }
}
