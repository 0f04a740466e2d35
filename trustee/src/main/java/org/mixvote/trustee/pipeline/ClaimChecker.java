package org.mixvote.trustee.pipeline;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.PlaintextFinding;
import org.mixvote.election.verification.PlaintextSummary;

/** Retains the results for one log entry with plaintexts, while its aggregate shares arrive. */
final class ClaimChecker {
  private final DecryptionVerifier verifier;
  private final AggregateDecryption aggregate;
  private final Map<TrusteeId, Boolean> shareValidities = new HashMap<>();
  private @Nullable PlaintextSummary summary;
  private Optional<PlaintextFinding> finding = Optional.empty();

  ClaimChecker(DecryptionVerifier verifier, PlaintextClaim claim) {
    this.verifier = verifier;
    this.aggregate = verifier.computeAggregate(claim);
  }

  AggregateDecryption getAggregate() {
    return aggregate;
  }

  /** Does the part of {@link #checkClaim} that needs no aggregate share. */
  synchronized PlaintextSummary summarizePlaintexts(
      ElectionSnapshot snapshot, PlaintextClaim claim) {
    if (summary == null) {
      summary = verifier.summarizePlaintexts(snapshot.manifest(), claim, aggregate);
    }
    return summary;
  }

  /** Returns nothing until both committees have logged enough valid aggregate shares. */
  synchronized Optional<PlaintextFinding> checkClaim(
      ElectionSnapshot snapshot, PlaintextClaim claim) {
    if (finding.isEmpty()) {
      finding =
          DecryptionVerifier.checkPlaintexts(
              snapshot.manifest(),
              claim,
              () -> summarizePlaintexts(snapshot, claim),
              share -> isValidShare(snapshot, share));
    }
    return finding;
  }

  private boolean isValidShare(ElectionSnapshot snapshot, Logged<AggregateShareMessage> share) {
    return shareValidities.computeIfAbsent(
        share.author(),
        _ -> DecryptionVerifier.checkAggregateShare(snapshot, aggregate, share).isEmpty());
  }
}
