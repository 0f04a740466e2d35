package org.mixvote.administration.voters;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/** Recognises text by which a register states that a person has died. */
final class DeathNotes {
  private static final List<String> STEMS =
      List.of(
          "deceased",
          "verstorben",
          "gestorben",
          "décédé",
          "decede",
          "decedut",
          "fallecid",
          "falecid",
          "overleden",
          "avliden",
          "†",
          "✝");

  /** These also occur inside names and addresses. */
  private static final List<String> WHOLE_VALUES = List.of("dead", "death", "died");

  private DeathNotes() {}

  static boolean isContainedIn(String text) {
    String lowerCase = Normalizer.normalize(text, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    return WHOLE_VALUES.contains(lowerCase) || STEMS.stream().anyMatch(lowerCase::contains);
  }
}
