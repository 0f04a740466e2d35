package org.mixvote.administration.rollchange;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.RollChangeEntry;

/** A reissue, or a revocation for one of its reasons. */
public enum ChangeKind {
  REISSUE,
  PAPER,
  INELIGIBLE;

  static ChangeKind of(RollChangeEntry entry) {
    return switch (entry) {
      case ReissueEntry _ -> REISSUE;
      case RevocationEntry revocation ->
          revocation.reason() == RevocationReason.PAPER ? PAPER : INELIGIBLE;
    };
  }

  /** Ignores letter case and surrounding spaces. */
  static Optional<ChangeKind> parse(String text) {
    return Arrays.stream(values())
        .filter(kind -> kind.name().equalsIgnoreCase(text.strip()))
        .findAny();
  }

  Optional<RevocationReason> findRevocationReason() {
    return switch (this) {
      case REISSUE -> Optional.empty();
      case PAPER -> Optional.of(RevocationReason.PAPER);
      case INELIGIBLE -> Optional.of(RevocationReason.INELIGIBLE);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
