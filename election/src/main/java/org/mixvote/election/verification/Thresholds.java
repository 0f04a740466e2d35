package org.mixvote.election.verification;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.math.Point;

/** Selects the entries whose authors together hold the election's secret key. */
public final class Thresholds {
  private Thresholds() {}

  /**
   * Returns each committee's threshold of usable entries, or nothing if one has too few. It prefers
   * low indexes, whose Lagrange coefficients are the shortest, and tests no more entries than it
   * needs.
   */
  public static <M> Optional<List<List<Logged<M>>>> selectEntries(
      Manifest manifest, List<Logged<M>> entries, Predicate<Logged<M>> isUsable) {
    List<List<Logged<M>>> committees = new ArrayList<>();
    for (Role role : List.of(Role.MIXER, Role.REPLICA)) {
      int threshold = manifest.getCommittee(role).threshold();
      committees.add(
          entries.stream()
              .filter(entry -> entry.author().role() == role)
              .sorted(Comparator.comparing(Logged::author))
              .filter(isUsable)
              .limit(threshold)
              .toList());
      if (committees.getLast().size() < threshold) {
        return Optional.empty();
      }
    }
    return Optional.of(committees);
  }

  static Point getVerificationKey(ElectionSnapshot snapshot, TrusteeId trustee) {
    return snapshot
        .getCeremony(trustee.role())
        .getKey()
        .orElseThrow()
        .getVerificationKey(trustee.index());
  }
}
