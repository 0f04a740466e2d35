package org.mixvote.audit;

import java.util.List;
import java.util.Optional;

/**
 * The outcome of an audit.
 *
 * @param checks the checks that ran, in order; the audit stops at the first failure
 * @param election present only if every check passed
 */
public record AuditReport(List<AuditCheck> checks, Optional<AuditedElection> election) {
  public boolean isVerified() {
    return election.isPresent();
  }

  /** Returns the cause of the failure, with the file, URL, log index or trustee at fault. */
  public Optional<String> getFailure() {
    return checks.stream().filter(check -> !check.passed()).map(AuditCheck::detail).findFirst();
  }
}
