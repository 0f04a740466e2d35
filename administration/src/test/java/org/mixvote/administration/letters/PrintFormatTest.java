package org.mixvote.administration.letters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.administration.voters.Voter;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Presentation;
import org.mixvote.election.testing.TestElection;

class PrintFormatTest {
  private static final URI PAGE_URL = URI.create("https://vote.example.org");
  private static final Manifest MANIFEST =
      TestSetup.KEYS
          .createBuilder()
          .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
          .setTitle(LocalizedText.of(Map.of("de", "Brücke", "ar", "الجسر")))
          .setPresentation(
              new Presentation(
                  LocalizedText.of(Map.of("de", "0800 12 34", "ar", "الهاتف 0800 12 34 من 8:00")),
                  new TreeMap<>(
                      Map.of("ar", new TreeMap<>(Map.of("letter.code", "<field>$1 {number}"))))))
          .build();

  @Test
  void printsAManifestsLanguageFromRightToLeft() {
    assertThat(formatLetter("ar", VotingAddresses.of(PAGE_URL), PrintFormat.Size.STANDARD))
        .contains(
            "lang=\"ar\" dir=\"rtl\"",
            "الجسر",
            "يونيو",
            "&lt;field&gt;$1 " + isolate(0x2068, "1") + "</dt><dd class=\"code\">CODE</dd>",
            "الهاتف " + isolate(0x2066, "0800 12 34") + " من " + isolate(0x2066, "8:00"));
  }

  @Test
  void namesTheTextsThatATranslationLacks() {
    List<LetterLanguage> languages = LetterLanguage.listOffered(MANIFEST);

    assertThat(languages).map(LetterLanguage::getTag).containsExactly("de", "ar");
    assertThat(languages.getFirst().getMissingKeys()).isEmpty();
    assertThat(languages.getLast().getMissingKeys())
        .contains("letter.cast")
        .doesNotContain("letter.code");
  }

  @Test
  void namesTheSecondPageTheCheckerAndTheServers() {
    for (PrintFormat.Size size : PrintFormat.Size.values()) {
      assertThat(formatLetter("de", createAddresses(7, 1), size))
          .contains("second.example.org", "checker.example.net", "https://6.r", "0800 12 34")
          .containsOnlyOnce("CODE");
    }
  }

  @Test
  void shrinksOrRefusesTextThatThePageWouldClip() {
    assertThat(formatLetter("de", createAddresses(13, 30), PrintFormat.Size.STANDARD))
        .containsPattern("font-size: [78]\\d%");
    assertThatThrownBy(() -> formatLetter("de", createAddresses(31, 60), PrintFormat.Size.STANDARD))
        .hasMessageContaining("does not fit on one page");
    assertThat(formatLetter("de", createAddresses(31, 60), PrintFormat.Size.LARGE))
        .contains("https://30.", "abgeschnittenen Ecke");
  }

  @Test
  void refusesACheckerOnThePagesHost() {
    Optional<URI> checker = Optional.of(URI.create("https://VOTE.example.org:444/check"));

    assertThatThrownBy(
            () ->
                new VotingAddresses(
                    PAGE_URL, Optional.empty(), checker, List.of(), Optional.empty()))
        .hasMessageContaining("expected a different host for each");
  }

  private static String isolate(int isolateCodePoint, String text) {
    return Character.toString(isolateCodePoint) + text + Character.toString(0x2069);
  }

  private static VotingAddresses createAddresses(int serverCount, int nameLength) {
    return new VotingAddresses(
        PAGE_URL,
        Optional.of(URI.create("https://second.example.org")),
        Optional.of(URI.create("https://checker.example.net")),
        IntStream.range(0, serverCount)
            .mapToObj(index -> URI.create("https://" + index + "." + "r".repeat(nameLength)))
            .toList(),
        Optional.empty());
  }

  private static String formatLetter(String tag, VotingAddresses addresses, PrintFormat.Size size) {
    Mailing mailing = new Mailing(MANIFEST, 0, addresses, Optional.of(tag));
    return new PrintFormat(mailing, size)
        .formatLetter(
            new Letter(
                0,
                new Voter("1", "Ann", List.of("Bern"), tag),
                mailing.defaultLanguage(),
                "CODE",
                PAGE_URL.toString(),
                OptionalLong.empty()));
  }
}
