package org.mixvote.administration.letters;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.Manifest;

/**
 * What all letters of one registrar have in common.
 *
 * @param defaultLanguage for voters who have no language, or one that the election lacks
 */
public record Mailing(
    Manifest manifest,
    int registrarIndex,
    VotingAddresses addresses,
    LetterLanguage defaultLanguage,
    OffsetDateTime openingTime,
    OffsetDateTime closingTime) {

  /** Without {@code defaultLanguageTag}, the default is the election's first language. */
  public Mailing(
      Manifest manifest,
      int registrarIndex,
      VotingAddresses addresses,
      Optional<String> defaultLanguageTag) {
    this(
        manifest,
        registrarIndex,
        addresses,
        LetterLanguage.selectDefault(manifest, defaultLanguageTag),
        manifest.getOpeningTime(),
        manifest.getClosingTime());
  }

  /** Returns a mailing that states the opening and closing times of the logged {@code entry}. */
  public Mailing withPostponement(ElectionEntry entry) {
    if (!(entry instanceof RescheduleEntry postponement)) {
      throw new MalformedDataException("the receipt is not that of a postponement");
    }
    return withTimes(
        Instant.ofEpochMilli(postponement.reschedule().openingTimeMs())
            .atOffset(openingTime.getOffset()),
        Instant.ofEpochMilli(postponement.reschedule().closingTimeMs())
            .atOffset(closingTime.getOffset()));
  }

  /** Returns a mailing that states its closing time at {@code offset}, after a clock change. */
  public Mailing withClosingOffset(ZoneOffset offset) {
    return withTimes(
        openingTime,
        closingTime.withOffsetSameInstant(
            LocalOffsets.selectOffset(manifest, closingTime.withOffsetSameInstant(offset))));
  }

  /** Returns the number of the page's field for this registrar's code. */
  int getCodeNumber() {
    return registrarIndex + 1;
  }

  String getSenderName() {
    return manifest.getRegistrars().get(registrarIndex).name();
  }

  Optional<String> findHelpline(LetterLanguage language) {
    return Optional.ofNullable(manifest.getPresentation().helpline())
        .map(language::selectTranslation);
  }

  private Mailing withTimes(OffsetDateTime newOpeningTime, OffsetDateTime newClosingTime) {
    return new Mailing(
        manifest, registrarIndex, addresses, defaultLanguage, newOpeningTime, newClosingTime);
  }
}
