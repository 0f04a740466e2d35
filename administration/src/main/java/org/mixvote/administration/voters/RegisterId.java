package org.mixvote.administration.voters;

import java.util.Locale;

/**
 * The forms in which a register id is looked up. Two voters of a roll can share {@code folded}, as
 * 1-23 and 12-3 do; then {@code hyphenated} decides.
 *
 * @param folded without separators, accents, letter case and leading zeros; equal for all
 *     registrars
 * @param hyphenated the same, with one hyphen for each run of separators
 */
public record RegisterId(String folded, String hyphenated) {
  public static RegisterId of(String id) {
    if (id.chars().allMatch(character -> character >= '0' && character <= '9')) {
      String number = Voter.normalizeId(id);
      return new RegisterId(number, number);
    }
    String[] words = Spelling.foldWords(id).toLowerCase(Locale.ROOT).split(" ", -1);
    String joinedWords = String.join("", words);
    if (joinedWords.chars().allMatch(Character::isDigit)) {
      words[0] = Voter.normalizeId(words[0]);
    }
    return new RegisterId(Voter.foldId(id), String.join("-", words));
  }
}
