package org.mixvote.audit.source;

import java.io.IOException;

/** A file of one copy of a board breaks a rule. Another copy, or a later read, may not. */
public final class ResourceException extends IOException {
  private final String ruleName;

  /** {@code message} starts with the location of the file. */
  public ResourceException(String ruleName, String message) {
    super(message);
    this.ruleName = ruleName;
  }

  public ResourceException(String ruleName, String message, Throwable cause) {
    super(message, cause);
    this.ruleName = ruleName;
  }

  public String getRuleName() {
    return ruleName;
  }
}
