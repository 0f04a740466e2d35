package org.mixvote.audit;

import java.nio.file.FileSystemException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EntryHeader;
import org.mixvote.election.verification.FaultyEntryException;

/**
 * One stage of an audit, with what it established or where it failed.
 *
 * @param brokenRule a name from docs/specification/report.md; absent if the stage passed
 * @param logIndex present, with the entry's type and author, if an entry causes the failure
 */
public record AuditCheck(
    String name,
    boolean passed,
    String detail,
    @Nullable String brokenRule,
    @Nullable Long logIndex,
    @Nullable String entryType,
    @Nullable String author) {
  public static AuditCheck ofSuccess(String name, String detail) {
    return new AuditCheck(name, true, detail, null, null, null, null);
  }

  public static AuditCheck ofFailure(String name, Exception failure) {
    String detail =
        failure instanceof FileSystemException
            ? failure.toString()
            : String.valueOf(failure.getMessage());
    if (failure instanceof FaultyEntryException faulty) {
      EntryHeader entry = faulty.getEntry();
      return new AuditCheck(
          name,
          false,
          detail,
          faulty.getCheckName(),
          entry.logIndex(),
          entry.type(),
          entry.author());
    }
    String ruleName =
        findRuleName(failure).orElse(name.equals("state") ? "audit.state" : "file.unavailable");
    return new AuditCheck(name, false, detail, ruleName, null, null, null);
  }

  /** The failure of several copies suppresses the failure of each. */
  private static Optional<String> findRuleName(Throwable failure) {
    return switch (failure) {
      case VerificationException violation -> Optional.of(violation.getCheckName());
      case ResourceException violation -> Optional.of(violation.getRuleName());
      default ->
          Stream.of(failure.getSuppressed())
              .flatMap(cause -> findRuleName(cause).stream())
              .findFirst();
    };
  }
}
