package org.mixvote.administration.voters;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Recognises text by which a register states that a person has died. */
final class DeathNotes {
  private static final List<String> STEMS =
      List.of(
          "deceased",
          "verstorben",
          "gestorben",
          "décédé",
          "decedut",
          "fallecid",
          "falecid",
          "overleden",
          "avliden",
          "†",
          "✝");

  /** A stem inside a word is a name, as in Pavlidenko. */
  private static final Pattern WORD =
      Pattern.compile(
          STEMS.stream()
              .collect(Collectors.joining("|", "[†✝]|(?<!\\p{L})(?:", ")[aeo]?(?!\\p{L})")));

  /** These also occur inside names and addresses. */
  private static final List<String> WHOLE_VALUES =
      List.of("dead", "death", "died", "decede", "decedee");

  private DeathNotes() {}

  static boolean isContainedIn(String text) {
    String lowerCase = Normalizer.normalize(text, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    return WHOLE_VALUES.contains(lowerCase)
        || (STEMS.stream().anyMatch(lowerCase::contains) && WORD.matcher(lowerCase).find());
  }
}
