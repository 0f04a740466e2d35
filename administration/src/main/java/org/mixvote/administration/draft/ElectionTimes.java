package org.mixvote.administration.draft;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses times that officials type, refusing any that does not name exactly one instant. */
public final class ElectionTimes {
  private static final Pattern TIME =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)(?:[Tt]|\\h+)(\\d\\d?):(\\d\\d(?::\\d\\d)?)(?:\\.0+)?\\h*(?:([AaPp])\\.?[Mm]\\b\\.?\\h*)?(.*)");
  private static final String EXAMPLES =
      ", as in \"2030-03-03 07:00 +01:00\" or \"2030-03-03 07:00 Europe/Zurich\"";

  private ElectionTimes() {}

  /** {@code errorFactory} takes a description of what was expected. */
  public static ZonedDateTime parseTime(
      String text, Function<String, RuntimeException> errorFactory) {
    Matcher matcher = TIME.matcher(text.strip());
    if (!matcher.matches()) {
      throw errorFactory.apply("year-month-day and a 24-hour time" + EXAMPLES);
    }
    if (matcher.group(4) != null && !matcher.group(2).matches("0?[1-9]|1[01]")) {
      // People disagree on whether 12:00 AM is midnight, and on which day it belongs to.
      throw errorFactory.apply(
          "a 24-hour time without AM or PM: a day starts at 00:00, has noon at 12:00 and ends at 24:00");
    }
    LocalDateTime localTime;
    try {
      localTime = parseLocalTime(matcher);
    } catch (DateTimeException _) {
      throw errorFactory.apply("a date and time that exist");
    }
    ZoneId zone = parseZone(matcher.group(5), errorFactory);
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
    if (offsets.size() != 1) {
      String effect = offsets.isEmpty() ? "skips" : "repeats";
      throw errorFactory.apply("a UTC offset, because a clock change " + effect + " this time");
    }
    return localTime.atZone(zone);
  }

  private static LocalDateTime parseLocalTime(Matcher time) {
    LocalDate date = LocalDate.parse(time.group(1));
    int hour = Integer.parseInt(time.group(2)) + ("p".equalsIgnoreCase(time.group(4)) ? 12 : 0);
    LocalTime withinHour = LocalTime.parse("00:" + time.group(3));
    return hour == 24 && withinHour.equals(LocalTime.MIDNIGHT)
        ? date.plusDays(1).atTime(withinHour)
        : date.atTime(withinHour.withHour(hour));
  }

  private static ZoneId parseZone(String text, Function<String, RuntimeException> errorFactory) {
    // Abbreviations such as CET and EST are refused: they leave daylight saving time open.
    if (text.contains("/") || text.matches("(?i)Z|UTC|(UTC)?[+-].*")) {
      try {
        return ZoneId.of(
                ZoneId.getAvailableZoneIds().stream()
                    .filter(text::equalsIgnoreCase)
                    .findAny()
                    .orElse(text.toUpperCase(Locale.ROOT)))
            .normalized();
      } catch (DateTimeException _) {
        // Reported below.
      }
    }
    throw errorFactory.apply("a time with a UTC offset or a known time zone" + EXAMPLES);
  }
}
