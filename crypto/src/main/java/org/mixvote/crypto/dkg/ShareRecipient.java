package org.mixvote.crypto.dkg;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** One member's private view of the deals, which are always given by dealer index. */
public final class ShareRecipient {
  private final DkgParameters parameters;
  private final int memberIndex;
  private final Scalar decryptionKey;

  public ShareRecipient(DkgParameters parameters, int memberIndex, Scalar decryptionKey) {
    if (!Point.multiplyGenerator(decryptionKey)
        .equals(parameters.encryptionKeys().get(memberIndex))) {
      throw new IllegalArgumentException(
          "decryptionKey does not belong to " + parameters.committeeName() + " " + memberIndex);
    }
    this.parameters = parameters;
    this.memberIndex = memberIndex;
    this.decryptionKey = decryptionKey;
  }

  /**
   * Returns the sum of this member's shares if it matches its verification key. Otherwise {@link
   * #createComplaints} returns at least one complaint.
   */
  public Optional<Scalar> recoverKeyShare(Map<Integer, Deal> deals) {
    return recoverKeyShare(deals, Map.of());
  }

  /** Takes the share of each dealer in {@code verifiableShares} from there instead of its deal. */
  public Optional<Scalar> recoverKeyShare(
      Map<Integer, Deal> deals, Map<Integer, VerifiableShare> verifiableShares) {
    Scalar keyShare =
        deals.entrySet().stream()
            .map(
                entry ->
                    Optional.ofNullable(verifiableShares.get(entry.getKey()))
                        .flatMap(
                            share -> share.decryptShare(parameters, entry.getKey(), decryptionKey))
                        .orElseGet(() -> decryptShare(entry.getKey(), entry.getValue())))
            .reduce(Scalar.ZERO, Scalar::add);
    Point verificationKey = CommitteeKey.combine(deals.values()).getVerificationKey(memberIndex);
    return Point.multiplyGenerator(keyShare).equals(verificationKey)
        ? Optional.of(keyShare)
        : Optional.empty();
  }

  /** Returns a complaint against each dealer whose share for this member is invalid. */
  public List<Complaint> createComplaints(Map<Integer, Deal> deals) {
    List<Complaint> complaints = new ArrayList<>();
    deals.forEach(
        (dealerIndex, deal) -> {
          if (!deal.isShareValid(memberIndex, decryptShare(dealerIndex, deal))) {
            complaints.add(
                Complaint.create(parameters, dealerIndex, deal, memberIndex, decryptionKey));
          }
        });
    return List.copyOf(complaints);
  }

  private Scalar decryptShare(int dealerIndex, Deal deal) {
    return deal.decryptShare(
        parameters, dealerIndex, memberIndex, deal.ephemeralKey().multiply(decryptionKey));
  }
}
