package org.mixvote.administration.participation;

import java.util.Locale;

/** Whether the voter of a register id has an online ballot. */
enum Participation {
  YES,
  NO,
  /** The id fits several voters, and the answer depends on which is meant. */
  AMBIGUOUS;

  private final String text = name().toLowerCase(Locale.ROOT);

  Participation merge(Participation other) {
    return this == other ? this : AMBIGUOUS;
  }

  @Override
  public String toString() {
    return text;
  }
}
