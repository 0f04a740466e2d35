package org.mixvote.administration.letters;

import static org.mixvote.administration.output.PrintableHtml.escapeText;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.administration.output.PrintableHtml;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;

/** The part of a letter below the code, which is the same for all voters of one language. */
final class AdviceSection {
  /** These dimensions are those of print.css. */
  private static final double HEIGHT_MM = 117;

  private static final double WIDTH_MM = 159;
  private static final double FONT_SIZE_MM = 10 * 25.4 / 72;
  private static final double LINE_HEIGHT_EM = 1.35;

  /** The mean: list items have no gap. */
  private static final double BLOCK_GAP_EM = 0.3;

  private static final double FOOTER_SCALE = 0.8;
  private static final int MINIMUM_SCALE_PERCENT = 70;

  /** A line ends before a URL that does not fit on it. */
  private static final double URL_WRAPPING_FACTOR = 1.5;

  private final Mailing mailing;
  private final LetterLanguage language;

  /** The estimated width of each block's text on one line, in ems of the block's font. */
  private final List<Double> blockWidths = new ArrayList<>();

  private final List<Double> footerWidths = new ArrayList<>();
  private final String content;

  AdviceSection(Mailing mailing, LetterLanguage language) {
    this.mailing = mailing;
    this.language = language;
    content = formatTimes() + formatInstructions() + formatHelp() + formatFooter();
  }

  /** Returns the section at full size, for as many pages as it needs. */
  String formatFlowingHtml() {
    return "<section class=\"advice\">" + content + "</section>";
  }

  /** Returns the section in a font that fits on the letter's one page, which clips any excess. */
  String formatFittedHtml() {
    for (int percent = 100; percent >= MINIMUM_SCALE_PERCENT; percent -= 2) {
      double fontSizeMm = FONT_SIZE_MM * percent / 100;
      if (estimateHeight(blockWidths, fontSizeMm)
              + estimateHeight(footerWidths, fontSizeMm * FOOTER_SCALE)
          <= HEIGHT_MM) {
        return String.format(
            Locale.ROOT,
            "<section class=\"advice\" style=\"font-size: %s%%\">%s</section>",
            percent,
            content);
      }
    }
    throw new MalformedDataException(
        "the letter in language %s does not fit on one page; omit --addresses or another optional address, or use --format large-print or csv"
            .formatted(language));
  }

  private static double estimateHeight(List<Double> widths, double fontSizeMm) {
    return widths.stream()
        .mapToDouble(width -> Math.ceil(width * fontSizeMm / WIDTH_MM))
        .map(lineCount -> (lineCount * LINE_HEIGHT_EM + BLOCK_GAP_EM) * fontSizeMm)
        .sum();
  }

  private String formatTimes() {
    return formatFact("opening", language.formatTime(mailing.openingTime()))
        + formatFact("closing", language.formatTime(mailing.closingTime()));
  }

  private String formatInstructions() {
    Manifest manifest = mailing.manifest();
    List<Identity> registrars = manifest.getRegistrars();
    String senders =
        IntStream.range(0, registrars.size())
            .mapToObj(
                index ->
                    "%s (%s)"
                        .formatted(
                            language.formatMessage("code", Map.of("number", index + 1)),
                            language.isolateText(registrars.get(index).name())))
            .collect(Collectors.joining(", "));
    String collection =
        language.formatMessage("collect", Map.of("senders", senders))
            + (registrars.size() > 1 ? " " + language.formatMessage("sameAddress") : "");
    return formatBlock("h2", language.formatMessage("instructions"))
        + "<ol>"
        + formatBlock("li", collection)
        + formatBlock("li", language.formatMessage("signIn"))
        + formatBlock("li", language.formatMessage("cast"))
        + "</ol>"
        + formatBlock(
            "p", language.formatMessage(manifest.isRevotingAllowed() ? "revoting" : "noRevoting"))
        + formatFact(
            "secrecy", language.formatMessage("loss", Map.of("sender", mailing.getSenderName())));
  }

  private String formatHelp() {
    VotingAddresses addresses = mailing.addresses();
    return mailing
            .findHelpline(language)
            .map(text -> formatFact("helpline", language.isolateNumbers(text)))
            .orElse("")
        + addresses.secondPage().map(url -> formatUrl("secondPage", url)).orElse("")
        + addresses.checker().map(url -> formatUrl("checker", url)).orElse("");
  }

  private String formatFooter() {
    VotingAddresses addresses = mailing.addresses();
    String servers = addresses.formatServers();
    return "<footer>"
        + formatHash("electionId", mailing.manifest().getElectionId())
        + addresses.pageHash().map(hash -> formatHash("pageHash", hash)).orElse("")
        + (servers.isEmpty()
            ? ""
            : formatCode("servers", formatUrls(), servers.length() * URL_WRAPPING_FACTOR))
        + "</footer>";
  }

  private String formatBlock(String element, String text) {
    blockWidths.add(TextWidths.estimateWidth(text));
    return "<%1$s>%2$s</%1$s>".formatted(element, escapeText(text));
  }

  private String formatFact(String labelKey, String value) {
    String label = language.formatMessage(labelKey);
    blockWidths.add(TextWidths.estimateWidth(label + " " + value));
    return "<p><strong>%s</strong> %s</p>".formatted(escapeText(label), escapeText(value));
  }

  private String formatUrl(String labelKey, URI url) {
    String label = language.formatMessage(labelKey);
    blockWidths.add(TextWidths.estimateWidth(label + " " + url));
    return "<p>%s <strong class=\"url\">%s</strong></p>"
        .formatted(escapeText(label), escapeText(url.toString()));
  }

  private String formatHash(String labelKey, Hash hash) {
    String text = PrintableHtml.formatHash(hash);
    return formatCode(labelKey, text, text.length());
  }

  private String formatUrls() {
    return mailing.addresses().servers().stream()
        .map(url -> "<span class=\"url\">" + escapeText(url.toString()) + "</span>")
        .collect(Collectors.joining(" "));
  }

  private String formatCode(String labelKey, String html, double characterCount) {
    String label = language.formatMessage(labelKey);
    footerWidths.add(TextWidths.estimateWidth(label));
    footerWidths.add(characterCount * TextWidths.MONOSPACE_WIDTH_EM);
    return "<p>%s<br><code>%s</code></p>".formatted(escapeText(label), html);
  }
}
