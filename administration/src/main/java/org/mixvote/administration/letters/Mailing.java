package org.mixvote.administration.letters;

import java.net.URI;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.manifest.Manifest;

/**
 * What all letters of one registrar have in common.
 *
 * @param defaultLanguage for voters who have no language, or one that the election lacks
 * @param pageHash the published SHA-256 hash of the voting page
 */
public record Mailing(
    Manifest manifest,
    int registrarIndex,
    URI pageUrl,
    Language defaultLanguage,
    OffsetDateTime closingTime,
    Optional<Hash> pageHash) {
  private static final int MAXIMUM_URL_LENGTH = 100;
  private static final Set<String> LOOPBACK_HOSTS = Set.of("127.0.0.1", "localhost", "[::1]");

  public Mailing {
    boolean isSecure =
        pageUrl.getHost() != null
            && ("https".equals(pageUrl.getScheme())
                || ("http".equals(pageUrl.getScheme())
                    && LOOPBACK_HOSTS.contains(pageUrl.getHost())));
    if (!isSecure || pageUrl.getRawFragment() != null || pageUrl.getRawUserInfo() != null) {
      throw new MalformedDataException(
          "the page's URL is %s, expected an https URL without a fragment or a user name"
              .formatted(pageUrl));
    }
    Constraints.requireRange(
        "length of the page's URL", pageUrl.toASCIIString().length(), 1, MAXIMUM_URL_LENGTH);
    List<Language> offered = Language.listOffered(manifest.getTitle());
    if (!offered.contains(defaultLanguage)) {
      throw new MalformedDataException(
          "the default language is %s, expected one of the election's: %s"
              .formatted(defaultLanguage, offered));
    }
  }

  public Mailing(Manifest manifest, int registrarIndex, URI pageUrl, Language defaultLanguage) {
    this(
        manifest,
        registrarIndex,
        pageUrl,
        defaultLanguage,
        manifest.getClosingTime(),
        Optional.empty());
  }

  public Mailing withPageHash(Hash hash) {
    return new Mailing(
        manifest, registrarIndex, pageUrl, defaultLanguage, closingTime, Optional.of(hash));
  }

  /** Returns a mailing that states the closing time of the logged {@code entry}. */
  public Mailing withPostponement(ElectionEntry entry) {
    if (!(entry instanceof RescheduleEntry postponement)) {
      throw new MalformedDataException("the receipt is not that of a postponement");
    }
    Instant newClosingTime = Instant.ofEpochMilli(postponement.reschedule().closingTimeMs());
    return new Mailing(
        manifest,
        registrarIndex,
        pageUrl,
        defaultLanguage,
        newClosingTime.atOffset(closingTime.getOffset()),
        pageHash);
  }

  /** Returns a mailing that states its closing time at {@code offset}, after a clock change. */
  public Mailing withClosingOffset(ZoneOffset offset) {
    return new Mailing(
        manifest,
        registrarIndex,
        pageUrl,
        defaultLanguage,
        closingTime.withOffsetSameInstant(
            LocalOffsets.selectOffset(manifest, closingTime.withOffsetSameInstant(offset))),
        pageHash);
  }

  /** Returns the number of the page's field for this registrar's code. */
  int getCodeNumber() {
    return registrarIndex + 1;
  }
}
