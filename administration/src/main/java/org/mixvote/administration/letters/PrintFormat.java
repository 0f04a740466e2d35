package org.mixvote.administration.letters;

import static java.util.Objects.requireNonNull;
import static org.mixvote.administration.output.PrintableHtml.escapeText;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.mixvote.administration.output.PrintableHtml;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.administration.voters.Voter;

/** Letters on A4 paper, with the address in the top third and the code below it. */
public final class PrintFormat extends LetterFormat {
  /** The layout of a letter. */
  public enum Size {
    /** Exactly one page. */
    STANDARD,
    /** The code on one page with the QR code in a marked corner, and the text on further pages. */
    LARGE
  }

  /** Separates the fixed parts of a page. Escaped text cannot contain it. */
  private static final String FIELD = "<field>";

  private static final double FULL_SIZE_TITLE_WIDTH_EM = 84;

  private final Mailing mailing;
  private final Size size;
  private final Map<String, List<String>> fixedPartsByTag = new HashMap<>();

  public PrintFormat(Mailing mailing, Size size) {
    this.mailing = mailing;
    this.size = size;
    for (LetterLanguage language : LetterLanguage.listOffered(mailing.manifest())) {
      String letter =
          "<article class=\"letter%s\" lang=\"%s\" dir=\"%s\">%s</article>\n"
              .formatted(
                  size == Size.LARGE ? " large" : "",
                  language.getTag(),
                  getDirection(language),
                  size == Size.LARGE ? formatLargePages(language) : formatStandardPage(language));
      fixedPartsByTag.put(language.getTag(), List.of(letter.split(FIELD, -1)));
    }
  }

  @Override
  String formatFileName(String voterRange) {
    return (size == Size.LARGE ? "large-print-" : "letters-") + voterRange + ".html";
  }

  @Override
  int getDefaultBatchSize() {
    return 1000;
  }

  @Override
  String formatFileStart() throws IOException {
    LetterLanguage language = mailing.defaultLanguage();
    return PrintableHtml.formatDocumentStart(
        language.getTag(), language.selectTranslation(mailing.manifest().getTitle()));
  }

  @Override
  String formatLetter(Letter letter) {
    List<String> parts = requireNonNull(fixedPartsByTag.get(letter.language().getTag()));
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

  private String formatStandardPage(LetterLanguage language) {
    String title = language.selectTranslation(mailing.manifest().getTitle());
    // A long title shrinks so that it covers a constant area.
    double scale =
        Math.min(1, Math.sqrt(FULL_SIZE_TITLE_WIDTH_EM / TextWidths.estimateWidth(title)));
    String heading =
        String.format(Locale.ROOT, "<h1 style=\"--scale: %.2f\">%s</h1>", scale, escapeText(title));
    return "<div class=\"sheet\">%s<section class=\"credential\">%s<field></section>%s</div>"
        .formatted(
            formatHeader(language, heading + formatRehearsalNotice(language)),
            formatCredential(language),
            new AdviceSection(mailing, language).formatFittedHtml());
  }

  private String formatLargePages(LetterLanguage language) {
    return """
        <div class="sheet">%s<section class="credential">%s</section>
        <section class="corner"><p dir="%s">%s</p><field></section></div>
        <h1>%s</h1>%s%s"""
        .formatted(
            formatHeader(language, ""),
            formatCredential(language),
            getDirection(language),
            escapeText(language.formatMessage("corner")),
            escapeText(language.selectTranslation(mailing.manifest().getTitle())),
            formatRehearsalNotice(language),
            new AdviceSection(mailing, language).formatFlowingHtml());
  }

  private String formatHeader(LetterLanguage language, String subject) {
    return """
        <header><address><div class="sender">%s</div><field></address>
        <div class="subject" dir="%s"><p>%s</p>%s<field></div></header>
        """
        .formatted(
            escapeText(mailing.getSenderName()),
            getDirection(language),
            escapeText(
                language.formatMessage(
                    "position",
                    Map.of(
                        "number",
                        mailing.getCodeNumber(),
                        "count",
                        mailing.manifest().getRegistrars().size()))),
            subject);
  }

  private String formatCredential(LetterLanguage language) {
    return """
        <dl><dt>%s</dt><dd class="url">%s</dd>
        <dt>%s</dt><dd class="code"><field></dd>
        <dt>%s</dt><dd class="code"><field></dd></dl>
        """
        .formatted(
            escapeText(language.formatMessage("page")),
            escapeText(mailing.addresses().page().toString()),
            escapeText(language.formatMessage("voterNumber")),
            escapeText(language.formatMessage("code", Map.of("number", mailing.getCodeNumber()))));
  }

  private String formatRehearsalNotice(LetterLanguage language) {
    return mailing.manifest().isRehearsal()
        ? formatNotice(language.formatMessage("rehearsal"))
        : "";
  }

  private static String formatReissueNotice(Letter letter) {
    return letter.reissueLogIndex().isEmpty()
        ? ""
        : formatNotice(
            letter
                .language()
                .formatMessage("reissue", Map.of("number", letter.reissueLogIndex().getAsLong())));
  }

  private static String formatNotice(String text) {
    return "<p class=\"notice\">" + escapeText(text) + "</p>";
  }

  private static String formatRecipient(Voter voter) {
    return voter.listEnvelopeLines().stream()
        .map(line -> "<bdi>" + escapeText(line) + "</bdi>")
        .collect(Collectors.joining("<br>"));
  }

  private static String getDirection(LetterLanguage language) {
    return language.isRightToLeft() ? "rtl" : "ltr";
  }
}
