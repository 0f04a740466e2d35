package org.mixvote.administration.letters;

import java.util.OptionalLong;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.administration.voters.Voter;

/**
 * What one registrar sends to one voter.
 *
 * @param reissueLogIndex lets the voter match the letters of one reissue
 */
record Letter(
    int rollIndex,
    Voter voter,
    LetterLanguage language,
    String code,
    String link,
    OptionalLong reissueLogIndex) {
  @Override
  public String toString() {
    return "letter to voter number " + rollIndex;
  }
}
