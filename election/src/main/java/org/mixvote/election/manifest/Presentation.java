package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;
import static org.mixvote.election.json.Constraints.requireText;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;

/**
 * What voters read besides the questions. The election id authenticates it; no rule depends on it.
 *
 * @param helpline how to reach the election office
 * @param translations by language tag and key, the plain texts of the voting page and the letters
 */
public record Presentation(
    @Nullable LocalizedText helpline, SortedMap<String, SortedMap<String, String>> translations) {
  public static final Presentation EMPTY = new Presentation(null, new TreeMap<>());

  private static final Pattern KEY = Pattern.compile("(letter|page)\\.[A-Za-z0-9._]{1,100}");
  private static final int MAXIMUM_KEY_COUNT = 2000;

  public Presentation {
    requireRange("language count", translations.size(), 0, LocalizedText.MAXIMUM_LANGUAGE_COUNT);
    SortedMap<String, SortedMap<String, String>> copy = new TreeMap<>();
    translations.forEach(
        (languageTag, texts) -> copy.put(languageTag, copyTexts(languageTag, texts)));
    translations = Collections.unmodifiableSortedMap(copy);
  }

  private static SortedMap<String, String> copyTexts(
      String languageTag, SortedMap<String, String> texts) {
    LocalizedText.requireLanguageTag(languageTag);
    requireRange("text count of language " + languageTag, texts.size(), 1, MAXIMUM_KEY_COUNT);
    texts.forEach(
        (key, text) -> {
          if (!KEY.matcher(key).matches()) {
            throw new MalformedDataException(
                "text key is '%.120s', expected one such as page.continue".formatted(key));
          }
          requireText(key + " in language " + languageTag, text, LocalizedText.MAXIMUM_LENGTH);
        });
    return Collections.unmodifiableSortedMap(new TreeMap<>(texts));
  }
}
