package org.mixvote.administration.letters;

import static java.util.Objects.requireNonNull;
import static org.mixvote.administration.output.PrintableHtml.escapeText;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.PrintableHtml;
import org.mixvote.administration.voters.Voter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;

/** One A4 page for each letter: the address in the top third, the code in the middle third. */
public final class PrintFormat extends LetterFormat {
  /** Separates the fixed parts of a page. Escaped text cannot contain it. */
  private static final String FIELD = "<field>";

  private static final int FULL_SIZE_TITLE_LENGTH = 150;
  private static final int FIRST_WIDE_CODE_POINT = 0x2e80;

  private final Mailing mailing;
  private final Map<Language, List<String>> fixedParts = new EnumMap<>(Language.class);

  public PrintFormat(Mailing mailing) {
    this.mailing = mailing;
    for (Language language : Language.listOffered(mailing.manifest().getTitle())) {
      String page =
          formatAddressSection(language)
              + formatCodeSection(language)
              + formatAdviceSection(language);
      fixedParts.put(language, List.of(page.split(FIELD, -1)));
    }
  }

  @Override
  String formatFileName(String voterRange) {
    return "letters-" + voterRange + ".html";
  }

  @Override
  int getDefaultBatchSize() {
    return 1000;
  }

  @Override
  String formatFileStart() throws IOException {
    Language language = mailing.defaultLanguage();
    return PrintableHtml.formatDocumentStart(
        language.getTag(), language.selectTranslation(mailing.manifest().getTitle()));
  }

  @Override
  String formatLetter(Letter letter) {
    List<String> parts = requireNonNull(fixedParts.get(letter.language()));
    List<String> fields =
        List.of(
            formatRecipient(letter.voter()),
            formatReissueNotice(letter),
            Integer.toString(letter.rollIndex()),
            letter.code(),
            QrCodes.formatSvg(letter.link()));
    StringBuilder page = new StringBuilder(parts.getFirst());
    for (int index = 0; index < fields.size(); index++) {
      page.append(fields.get(index)).append(parts.get(index + 1));
    }
    return page.toString();
  }

  @Override
  String formatFileEnd() {
    return PrintableHtml.DOCUMENT_END;
  }

  private static String formatRecipient(Voter voter) {
    return voter.listEnvelopeLines().stream()
        .map(line -> "<bdi>" + escapeText(line) + "</bdi>")
        .collect(Collectors.joining("<br>"));
  }

  private static String formatReissueNotice(Letter letter) {
    return letter.reissueLogIndex().isEmpty()
        ? ""
        : "<p class=\"notice\">"
            + formatMessage(
                letter.language(), "letter.reissue", letter.reissueLogIndex().getAsLong())
            + "</p>";
  }

  private String formatAddressSection(Language language) {
    Manifest manifest = mailing.manifest();
    return """
        <article class="letter" lang="%s"><header>
        <address><div class="sender">%s</div><field></address>
        <div class="subject"><p>%s</p>%s%s<field></div>
        </header>
        """
        .formatted(
            language.getTag(),
            escapeText(getSenderName()),
            formatMessage(
                language,
                "letter.position",
                mailing.getCodeNumber(),
                manifest.getRegistrars().size()),
            formatTitle(language.selectTranslation(manifest.getTitle())),
            manifest.isRehearsal()
                ? "<p class=\"notice\">" + formatMessage(language, "rehearsal") + "</p>"
                : "");
  }

  /** Shrinks a long title so that it covers a constant area. */
  private static String formatTitle(String title) {
    int width =
        title.codePoints().map(codePoint -> codePoint < FIRST_WIDE_CODE_POINT ? 1 : 2).sum();
    double scale = Math.min(1, Math.sqrt((double) FULL_SIZE_TITLE_LENGTH / width));
    return String.format(
        Locale.ROOT, "<h1 style=\"--scale: %.2f\">%s</h1>", scale, escapeText(title));
  }

  private String formatCodeSection(Language language) {
    return """
        <section class="credential"><dl>
        <dt>%s</dt><dd class="url">%s</dd>
        <dt>%s</dt><dd class="code"><field></dd>
        <dt>%s</dt><dd class="code"><field></dd>
        </dl><field></section>
        """
        .formatted(
            formatMessage(language, "letter.page"),
            escapeText(mailing.pageUrl().toString()),
            formatMessage(language, "voterNumber"),
            formatMessage(language, "code", mailing.getCodeNumber()));
  }

  private String formatAdviceSection(Language language) {
    Manifest manifest = mailing.manifest();
    List<Identity> registrars = manifest.getRegistrars();
    String senders =
        IntStream.range(0, registrars.size())
            .mapToObj(
                index ->
                    language.formatMessage("code", index + 1)
                        + " ("
                        + registrars.get(index).name()
                        + ")")
            .collect(Collectors.joining(", "));
    return """
        <dl class="facts"><dt>%s</dt><dd>%s</dd><dt>%s</dt><dd>%s</dd></dl>
        <h2>%s</h2><ol><li>%s%s</li><li>%s</li><li>%s</li></ol>
        <p>%s</p><p><strong>%s</strong> %s</p>
        <footer>%s<br><code>%s</code>%s</footer></article>
        """
        .formatted(
            formatMessage(language, "opening"),
            language.formatTime(manifest.getOpeningTime()),
            formatMessage(language, "closing"),
            language.formatTime(mailing.closingTime()),
            formatMessage(language, "letter.instructions"),
            formatMessage(language, "letter.collect", senders),
            registrars.size() > 1 ? " " + formatMessage(language, "letter.sameAddress") : "",
            formatMessage(language, "letter.signIn"),
            formatMessage(language, "letter.cast"),
            formatMessage(
                language, manifest.isRevotingAllowed() ? "letter.revoting" : "letter.noRevoting"),
            formatMessage(language, "letter.secrecy"),
            formatMessage(language, "letter.loss", getSenderName()),
            formatMessage(language, "electionId"),
            PrintableHtml.formatHash(manifest.getElectionId()),
            mailing
                .pageHash()
                .map(
                    hash ->
                        "<br>%s<br><code>%s</code>"
                            .formatted(
                                formatMessage(language, "letter.pageHash"),
                                PrintableHtml.formatHash(hash)))
                .orElse(""));
  }

  private String getSenderName() {
    return mailing.manifest().getRegistrars().get(mailing.registrarIndex()).name();
  }

  private static String formatMessage(Language language, String key, Object... values) {
    return escapeText(language.formatMessage(key, values));
  }
}
