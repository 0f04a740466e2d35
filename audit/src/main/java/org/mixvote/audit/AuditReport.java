package org.mixvote.audit;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * The outcome of an audit.
 *
 * @param checks the checks that ran, in order; the audit stops at the first failure
 * @param election present only if every check passed
 * @param checkpoint the checkpoint that was audited, if the audit got that far
 * @param misconduct after a failure, only the entries that explain it
 */
public record AuditReport(
    List<AuditCheck> checks,
    Optional<AuditedElection> election,
    Optional<CertifiedCheckpoint> checkpoint,
    List<Misconduct> misconduct) {
  /** Returns this report with a further check, whose failure fails the audit. */
  public AuditReport withCheck(AuditCheck check) {
    return new AuditReport(
        Stream.concat(checks.stream(), Stream.of(check)).toList(),
        election.filter(_ -> check.passed()),
        checkpoint,
        misconduct);
  }

  public boolean isVerified() {
    return election.isPresent();
  }

  /** Returns the cause of the failure, with the file, URL, log index or trustee at fault. */
  public Optional<String> getFailure() {
    return checks.stream().filter(check -> !check.passed()).map(AuditCheck::detail).findFirst();
  }
}
