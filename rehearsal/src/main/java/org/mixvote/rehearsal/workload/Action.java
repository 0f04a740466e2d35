package org.mixvote.rehearsal.workload;

import java.util.Locale;

/** What a row of a workload sends. */
public enum Action {
  /** A new ballot. */
  CAST,
  /** The bytes of the voter's latest ballot. */
  RETRY,
  /** The bytes of the voter's first ballot. */
  REPLAY,
  /** The registrars' revocation of the voter. */
  REVOKE,
  /** The registrars' replacement of the voter's codes. */
  REISSUE;

  private final String label = name().toLowerCase(Locale.ROOT);

  public boolean isResend() {
    return this == RETRY || this == REPLAY;
  }

  public boolean isRollChange() {
    return this == REVOKE || this == REISSUE;
  }

  /** Returns the name that files use. */
  public String getLabel() {
    return label;
  }
}
