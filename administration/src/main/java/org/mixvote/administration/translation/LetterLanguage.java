package org.mixvote.administration.translation;

import com.ibm.icu.util.ULocale;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.administration.output.Language;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;

/** A language in which an election's letters can be printed: built in, or from its manifest. */
public final class LetterLanguage {
  /** Right-to-left text would reverse the groups of a telephone number. */
  private static final Pattern GROUPED_NUMBER = Pattern.compile("[+(]*\\d[\\d\\h()./:-]*\\d");

  private static final char LEFT_TO_RIGHT_ISOLATE = 0x2066;
  private static final char FIRST_STRONG_ISOLATE = 0x2068;
  private static final char POP_ISOLATE = 0x2069;

  private final String tag;
  private final Locale locale;
  private final boolean isRightToLeft;
  private final Map<String, String> texts;
  private final List<String> missingKeys;

  private LetterLanguage(String tag, Map<String, String> translatedTexts) {
    this.tag = tag;
    locale = Locale.forLanguageTag(tag);
    isRightToLeft = ULocale.forLanguageTag(tag).isRightToLeft();
    Map<String, String> englishTexts = BuiltInTexts.readLetterTexts(Language.EN);
    missingKeys =
        englishTexts.keySet().stream().filter(key -> !translatedTexts.containsKey(key)).toList();
    texts = new HashMap<>(englishTexts);
    texts.putAll(translatedTexts);
  }

  /**
   * Returns the built-in languages in which the title is written, then the manifest's translations;
   * or English if there is none. A translation replaces the built-in texts of its language.
   */
  public static List<LetterLanguage> listOffered(Manifest manifest) {
    List<LetterLanguage> translated = new ArrayList<>();
    manifest
        .getPresentation()
        .translations()
        .forEach((tag, texts) -> translated.add(new LetterLanguage(tag, texts)));
    List<LetterLanguage> offered = new ArrayList<>();
    for (Language language : Language.listOffered(manifest.getTitle())) {
      if (translated.isEmpty() || language.hasTranslation(manifest.getTitle())) {
        offered.add(
            findLanguage(translated, language.getTag())
                .orElseGet(
                    () ->
                        new LetterLanguage(
                            language.getTag(), BuiltInTexts.readLetterTexts(language))));
      }
    }
    return Stream.concat(offered.stream(), translated.stream()).distinct().toList();
  }

  /** Returns the language with {@code tag}, or else the first other form of it. */
  public static Optional<LetterLanguage> findLanguage(List<LetterLanguage> languages, String tag) {
    for (LetterLanguage language : languages) {
      if (language.tag.equalsIgnoreCase(tag)) {
        return Optional.of(language);
      }
    }
    return languages.stream()
        .filter(language -> LocalizedText.isSameLanguage(language.tag, tag))
        .findFirst();
  }

  /** Returns the offered language for {@code tag}, or the first one without a tag. */
  public static LetterLanguage selectDefault(Manifest manifest, Optional<String> tag) {
    List<LetterLanguage> offered = listOffered(manifest);
    return tag.isEmpty()
        ? offered.getFirst()
        : findLanguage(offered, tag.get())
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        "the default language is %s, expected one of the election's: %s"
                            .formatted(tag.get(), offered)));
  }

  public String getTag() {
    return tag;
  }

  public boolean isRightToLeft() {
    return isRightToLeft;
  }

  /** Returns the keys that are printed in English, because the translation predates them. */
  public List<String> getMissingKeys() {
    return missingKeys;
  }

  /** Returns the translation in this language or another form of it, else the text's fallback. */
  public String selectTranslation(LocalizedText text) {
    return text.getText(tag);
  }

  public String formatMessage(String key) {
    return formatMessage(key, Map.of());
  }

  /** Returns the plain text of {@code letter.KEY}, with {@code values} for its placeholders. */
  public String formatMessage(String key, Map<String, ?> values) {
    return BuiltInTexts.PLACEHOLDER
        .matcher(texts.get(BuiltInTexts.LETTER_PREFIX + key))
        .replaceAll(
            match -> {
              Object value = values.get(match.group(1));
              return Matcher.quoteReplacement(
                  value == null ? match.group() : isolateText(value.toString()));
            });
  }

  /** Keeps {@code text}, which may have the other direction, from reordering its surroundings. */
  public String isolateText(String text) {
    return isRightToLeft ? FIRST_STRONG_ISOLATE + text + POP_ISOLATE : text;
  }

  /** Keeps each telephone number or range in {@code text} in its left-to-right order. */
  public String isolateNumbers(String text) {
    return isRightToLeft
        ? GROUPED_NUMBER.matcher(text).replaceAll(LEFT_TO_RIGHT_ISOLATE + "$0" + POP_ISOLATE)
        : text;
  }

  /** Returns a Gregorian date, in digits if the JDK lacks this language, and the time of day. */
  public String formatTime(OffsetDateTime time) {
    Optional<Language> builtIn = Language.findLanguage(tag);
    if (builtIn.isPresent()) {
      return builtIn.get().formatTime(time);
    }
    DateTimeFormatter dateFormat =
        Locale.availableLocales().anyMatch(Locale.of(locale.getLanguage())::equals)
            ? new DateTimeFormatterBuilder()
                .appendLocalized(FormatStyle.FULL, null)
                .toFormatter(locale)
            : DateTimeFormatter.ISO_LOCAL_DATE;
    String timePattern = (time.getSecond() == 0 ? "HH:mm" : "HH:mm:ss") + " ('UTC'xxx)";
    return dateFormat.format(time)
        + " "
        + isolateText(DateTimeFormatter.ofPattern(timePattern, Locale.ROOT).format(time));
  }

  @Override
  public String toString() {
    return tag;
  }
}
