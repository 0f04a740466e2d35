package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;

/** Separates faults of published data, which are verdicts, from local failures, which are not. */
public final class Defects {
  private Defects() {}

  /** Runs {@code verification} and returns its finding. Any other exception propagates. */
  public static Optional<VerificationException> findDefect(
      String encodingCheckName, Runnable verification) {
    try {
      verification.run();
      return Optional.empty();
    } catch (VerificationException defect) {
      return Optional.of(defect);
    } catch (MalformedDataException exception) {
      return Optional.of(
          new VerificationException(encodingCheckName, String.valueOf(exception.getMessage())));
    }
  }
}
