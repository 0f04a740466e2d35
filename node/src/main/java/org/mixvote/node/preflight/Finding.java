package org.mixvote.node.preflight;

import java.nio.file.FileSystemException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of one preflight check.
 *
 * @param remedy absent if the check passed, or if the previous finding gives it
 */
public record Finding(String check, Verdict verdict, String detail, @Nullable String remedy) {
  /** A node can run with a warning, but not with a failure. */
  public enum Verdict {
    PASS,
    WARN,
    FAIL;

    static Verdict of(boolean isFailure, boolean isWarning) {
      if (isFailure) {
        return FAIL;
      }
      return isWarning ? WARN : PASS;
    }
  }

  public Finding {
    if (verdict == Verdict.PASS) {
      remedy = null;
    }
  }

  /** The message of a file system's failure can be the bare path. */
  static String describeFailure(Throwable failure) {
    return failure instanceof FileSystemException
        ? failure.toString()
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  String toText() {
    String line = "%s  %-12s %s\n".formatted(verdict, check, detail.replace('\n', ' '));
    return remedy == null ? line : line + ("Remedy: " + remedy).indent(19);
  }
}
