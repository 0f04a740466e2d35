package org.mixvote.election.verification;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;

/** A signed entry of {@code trustee} that fails the check {@code checkName}. */
public record Misconduct(TrusteeId trustee, long logIndex, String checkName, String message) {
  static Misconduct of(Logged<?> entry, VerificationException defect) {
    return new Misconduct(
        entry.author(),
        entry.logIndex(),
        defect.getCheckName(),
        "log entry " + entry.logIndex() + ": " + defect.getMessage());
  }

  static List<Misconduct> sortByLogIndex(List<Misconduct> misconduct) {
    return misconduct.stream().sorted(Comparator.comparingLong(Misconduct::logIndex)).toList();
  }

  /** Lists each deal that a complaint proved invalid, whether or not its dealer was removed. */
  public static List<Misconduct> listInvalidDeals(ElectionSnapshot snapshot) {
    return Stream.of(snapshot.mixerCeremony(), snapshot.replicaCeremony())
        .flatMap(ceremony -> ceremony.getInvalidDeals().values().stream())
        .map(
            deal ->
                new Misconduct(
                    deal.dealer(),
                    deal.logIndex(),
                    "dkg.share",
                    "log entry %s: dkg.share: complaints prove invalid shares for the members %s"
                        .formatted(deal.logIndex(), deal.complainers())))
        .toList();
  }
}
