package org.mixvote.administration.rollchange;

import java.util.Locale;
import org.mixvote.election.state.rejection.RejectionCode;

/** What became of one row of a change list. */
public enum ChangeOutcome {
  ACCEPTED("the row is valid, and takes effect once it is signed and submitted"),
  REISSUED("the old codes no longer work; every registrar sends a new letter"),
  REVOKED("the voter has no online ballot, and can cast none"),
  ALREADY_VOTED("NOT revoked: the voter has a saved ballot, which counts"),
  ALREADY_REVOKED("an earlier revocation is in effect"),
  OUTDATED_KEY(
      "the codes were replaced before; every registrar writes that reissue's letter, and then signs this row again"),
  POLLS_CLOSED("polls had closed"),
  LIMIT_REACHED("the voter has had the maximum number of reissues"),
  REFUSED("the board refuses the signed entry as invalid"),
  NOT_SIGNED_BY_ALL("the registrars' lists, or their records of this voter's reissues, differ"),
  PENDING("the change may or may not be logged; repeat 'change-roll submit'"),
  NOT_SUBMITTED("the outcomes file does not have this change"),
  ALREADY_REISSUED("the voter has new codes; --repeat-reissues replaces those too"),
  CONFLICTING_ROWS("another row asks for a different change for this voter"),
  UNKNOWN_ID("no voter on the roll has this id"),
  AMBIGUOUS_ID("several voters have this id, apart from separators; write it as in the register"),
  INVALID_ROW("the row cannot be read");

  private final String explanation;

  ChangeOutcome(String explanation) {
    this.explanation = explanation;
  }

  static ChangeOutcome ofRefusal(RejectionCode code) {
    return switch (code) {
      case ALREADY_VOTED -> ALREADY_VOTED;
      case REVOKED_INDEX -> ALREADY_REVOKED;
      case REVOKED_CREDENTIAL, UNKNOWN_CREDENTIAL -> OUTDATED_KEY;
      case POLLS_CLOSED -> POLLS_CLOSED;
      case LIMIT_REACHED -> LIMIT_REACHED;
      default -> REFUSED;
    };
  }

  public String getExplanation() {
    return explanation;
  }

  boolean isLogged() {
    return this == REISSUED || this == REVOKED;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
