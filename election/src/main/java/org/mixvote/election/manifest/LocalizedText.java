package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;
import static org.mixvote.election.json.Constraints.requireText;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.mixvote.common.MalformedDataException;

/** Plain text by language tag. It is never markup. */
public record LocalizedText(@JsonValue SortedMap<String, String> translations) {
  private static final String ENGLISH = "en";
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}");
  static final int MAXIMUM_LANGUAGE_COUNT = 32;
  public static final int MAXIMUM_LENGTH = 4000;

  public LocalizedText {
    requireRange("translation count", translations.size(), 1, MAXIMUM_LANGUAGE_COUNT);
    SortedMap<String, String> copy = new TreeMap<>();
    translations.forEach(
        (languageTag, text) -> {
          requireLanguageTag(languageTag);
          requireText("the text in language " + languageTag, text, MAXIMUM_LENGTH);
          copy.put(languageTag, text);
        });
    translations = Collections.unmodifiableSortedMap(copy);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static LocalizedText of(Map<String, String> translations) {
    return new LocalizedText(new TreeMap<>(translations));
  }

  public static LocalizedText ofEnglish(String text) {
    return of(Map.of(ENGLISH, text));
  }

  /**
   * Returns the text for {@code languageTag} in any letter case. Without one, it falls back to any
   * form of that language, then to any form of English, then to the first language.
   */
  public String getText(String languageTag) {
    String requestedTag = languageTag.replace('_', '-');
    return findText(requestedTag::equalsIgnoreCase)
        .or(() -> findText(tag -> isSameLanguage(tag, requestedTag)))
        .or(() -> findText(tag -> getLanguage(tag).equals(ENGLISH)))
        .orElseGet(() -> translations.sequencedValues().getFirst());
  }

  /** Tests whether two tags differ at most in their script, region and letter case. */
  public static boolean isSameLanguage(String languageTag, String otherTag) {
    return getLanguage(languageTag).equalsIgnoreCase(getLanguage(otherTag));
  }

  static void requireLanguageTag(String languageTag) {
    if (!LANGUAGE_TAG.matcher(languageTag).matches()) {
      throw new MalformedDataException(
          "language tag is '" + languageTag + "', expected one such as en or de-CH");
    }
  }

  private Optional<String> findText(Predicate<String> matchesTag) {
    return translations.entrySet().stream()
        .filter(entry -> matchesTag.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static String getLanguage(String languageTag) {
    return languageTag.split("-", 2)[0];
  }
}
