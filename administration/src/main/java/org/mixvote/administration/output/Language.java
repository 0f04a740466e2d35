package org.mixvote.administration.output;

import java.text.NumberFormat;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.ResourceBundle;
import java.util.stream.Stream;
import org.mixvote.election.manifest.LocalizedText;

/** A built-in language of the voting page, the letters and the certificates. */
public enum Language {
  EN,
  DE,
  FR;

  /** Returns the languages in which {@code title} is written, or English if it has none of them. */
  public static List<Language> listOffered(LocalizedText title) {
    List<Language> offered =
        Stream.of(values()).filter(language -> language.hasTranslation(title)).toList();
    return offered.isEmpty() ? List.of(EN) : offered;
  }

  /** Returns the language of which {@code tag} is a form. */
  public static Optional<Language> findLanguage(String tag) {
    return Stream.of(values())
        .filter(language -> LocalizedText.isSameLanguage(language.getTag(), tag))
        .findFirst();
  }

  public String getTag() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the translation in this language or a regional form of it, else the text's fallback.
   */
  public String selectTranslation(LocalizedText text) {
    return text.getText(getTag());
  }

  /** Returns the plain text of a message in {@code messages_TAG.properties}. */
  public String formatMessage(String key, Object... values) {
    return ResourceBundle.getBundle("org.mixvote.administration.output.messages", getLocale())
        .getString(key)
        .formatted(values);
  }

  /** Returns a time in words, with its region if it has one, and its UTC offset. */
  public String formatTime(ZonedDateTime time) {
    String pattern =
        formatMessage("datePattern")
            + (time.getSecond() == 0 ? ", HH:mm" : ", HH:mm:ss")
            + (time.getZone() instanceof ZoneOffset ? "" : " VV")
            + " ('UTC'xxx)";
    return DateTimeFormatter.ofPattern(pattern, getLocale()).format(time);
  }

  public String formatTime(OffsetDateTime time) {
    return formatTime(time.toZonedDateTime());
  }

  public String formatCount(long count) {
    return NumberFormat.getIntegerInstance(getLocale()).format(count);
  }

  public Locale getLocale() {
    return Locale.of(getTag());
  }

  public boolean hasTranslation(LocalizedText text) {
    return text.translations().keySet().stream()
        .anyMatch(tag -> Locale.forLanguageTag(tag).getLanguage().equals(getTag()));
  }
}
