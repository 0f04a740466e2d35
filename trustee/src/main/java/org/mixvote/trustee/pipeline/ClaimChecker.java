package org.mixvote.trustee.pipeline;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.PlaintextFinding;

/** Retains the results for one log entry with plaintexts, while its aggregate shares arrive. */
final class ClaimChecker {
  private final DecryptionVerifier verifier;
  private final AggregateDecryption aggregate;
  private final Map<TrusteeId, Boolean> shareValidities = new HashMap<>();
  private Optional<PlaintextFinding> finding = Optional.empty();

  ClaimChecker(DecryptionVerifier verifier, PlaintextClaim claim) {
    this.verifier = verifier;
    this.aggregate = verifier.computeAggregate(claim);
  }

  AggregateDecryption getAggregate() {
    return aggregate;
  }

  /** Returns nothing until both committees have logged enough valid aggregate shares. */
  synchronized Optional<PlaintextFinding> checkClaim(
      ElectionSnapshot snapshot, PlaintextClaim claim) {
    if (finding.isEmpty()) {
      finding =
          verifier.checkPlaintexts(
              snapshot.manifest(), claim, aggregate, share -> isValidShare(snapshot, share));
    }
    return finding;
  }

  private boolean isValidShare(ElectionSnapshot snapshot, Logged<AggregateShareMessage> share) {
    return shareValidities.computeIfAbsent(
        share.author(),
        _ -> DecryptionVerifier.checkAggregateShare(snapshot, aggregate, share).isEmpty());
  }
}
