package org.mixvote.administration.rollchange;

import java.text.Normalizer;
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

  /** Ignores letter case, letter width, surrounding spaces and a final period. */
  static Optional<ChangeKind> parse(String text) {
    String word = Normalizer.normalize(text, Normalizer.Form.NFKC).strip().replaceFirst("\\.$", "");
    return Arrays.stream(values()).filter(kind -> kind.name().equalsIgnoreCase(word)).findAny();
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
