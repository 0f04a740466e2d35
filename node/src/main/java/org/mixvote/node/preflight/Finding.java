package org.mixvote.node.preflight;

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

  String toText() {
    String line = "%s  %-12s %s\n".formatted(verdict, check, detail.replace('\n', ' '));
    return remedy == null ? line : line + ("Remedy: " + remedy).indent(19);
  }
}
