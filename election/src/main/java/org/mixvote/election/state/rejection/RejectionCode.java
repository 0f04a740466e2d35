package org.mixvote.election.state.rejection;

import java.util.Arrays;
import java.util.Locale;
import org.mixvote.common.MalformedDataException;

/** Why an entry is invalid. The names are part of the public API. */
public enum RejectionCode {
  MALFORMED(true),
  INVALID_SIGNATURE(true),
  INVALID_PROOF(true),
  /** The author may not post this entry. */
  UNAUTHORIZED(true),
  /** A field contradicts a value that the manifest or the log has fixed. */
  INVALID_CONTENT(true),
  /** The log already holds the author's entry for this step. */
  DUPLICATE(true),
  /** The step to which the entry belongs has ended. */
  OBSOLETE(true),
  LIMIT_REACHED(true),
  POLLS_CLOSED(true),
  /** The roll index is beyond the roll. */
  NOT_ON_ROLL(true),
  /** A reissue has replaced the key. */
  REVOKED_CREDENTIAL(true),
  /** The registrars have revoked the roll index. */
  REVOKED_INDEX(true),
  /** The credential has a ballot, and revoting is off or the entry is a revocation. */
  ALREADY_VOTED(true),
  /** The ballot replaces none, or one that is already replaced, but the credential has a ballot. */
  STALE_REPLACED_HASH(true),
  REUSED_EPHEMERAL_KEY(true),
  /** The step to which the entry belongs has not begun. */
  PREMATURE(false),
  POLLS_NOT_OPEN(false),
  /** An outage overlapped the closing time, and a postponement can still reopen the polls. */
  POLLS_SUSPENDED(false),
  /** The key is not the credential's, but a later reissue could make it so. */
  UNKNOWN_CREDENTIAL(false),
  /** The replaced ballot is not known as the credential's, but could be logged later. */
  UNKNOWN_REPLACED_HASH(false),
  RATE_LIMITED(false);

  private final boolean isPermanent;

  RejectionCode(boolean isPermanent) {
    this.isPermanent = isPermanent;
  }

  public static RejectionCode fromName(String name) {
    return Arrays.stream(values())
        .filter(code -> code.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("unknown rejection code '" + name + "'"));
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Tells whether the entry is also invalid after every extension of the log. */
  public boolean isPermanent() {
    return isPermanent;
  }
}
