package org.mixvote.audit;

import org.jspecify.annotations.Nullable;
import org.mixvote.common.VerificationException;
import org.mixvote.election.state.InvalidLogException;

/**
 * One stage of an audit, with what it established or where it failed.
 *
 * @param brokenRule the specification's name of the rule that the board breaks; absent if the stage
 *     passed, or failed for unreadable data
 * @param logIndex the index of the invalid entry, if that is the failure
 */
public record AuditCheck(
    String name,
    boolean passed,
    String detail,
    @Nullable String brokenRule,
    @Nullable Long logIndex) {
  static AuditCheck ofSuccess(String name, String detail) {
    return new AuditCheck(name, true, detail, null, null);
  }

  static AuditCheck ofFailure(String name, Exception failure) {
    return new AuditCheck(
        name,
        false,
        String.valueOf(failure.getMessage()),
        failure instanceof VerificationException violation ? violation.getCheckName() : null,
        failure instanceof InvalidLogException invalid
            ? Long.valueOf(invalid.getLogIndex())
            : null);
  }
}
