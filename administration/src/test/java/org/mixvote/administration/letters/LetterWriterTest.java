package org.mixvote.administration.letters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.multi.qrcode.QRCodeMultiReader;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.Voter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.entry.Reschedule;

class LetterWriterTest {
  private static final URI PAGE_URL = URI.create("https://vote.example.org");

  @TempDir static Path setupDirectory;
  private static TestSetup setup;
  @TempDir Path directory;

  @BeforeAll
  static void runSetup() throws IOException {
    setup = new TestSetup(setupDirectory);
  }

  @Test
  void sendsEachVoterCodesThatAddUpToTheKeyOnTheRoll() throws IOException {
    List<CSVRecord> first = writeMailMerge(0, SpreadsheetCsv.COMMA, ',');
    List<CSVRecord> second = writeMailMerge(1, SpreadsheetCsv.SEMICOLON, ';');

    assertThat(first).hasSize(TestSetup.ROLL_SIZE);
    for (int index = 0; index < TestSetup.ROLL_SIZE; index++) {
      List<VoterCode> codes =
          Stream.of(first.get(index), second.get(index))
              .map(row -> VoterCode.parse(row.get("code")))
              .toList();
      assertThat(
              CredentialKey.derive(setup.getManifest().getNonce(), index, codes)
                  .getPublicKeyBytes())
          .isEqualTo(setup.readRoll().getKeyBytes(index));
      assertThat(second.get(index).get("voter_number")).isEqualTo(String.valueOf(index));
      assertThat(second.get(index).get("address_1")).isEqualTo(first.get(index).get("address_1"));
      assertThat(second.get(index).get("link")).isEqualTo(buildExpectedLink(index));
    }
  }

  @Test
  void keepsFormulasAsTextInOwnerOnlyFiles() throws IOException {
    CSVRecord row = writeMailMerge(0, SpreadsheetCsv.COMMA, ',').get(setup.findRollIndex("8"));

    assertThat(row.toList().subList(4, 9))
        .containsExactly(
            "fr", "'=cmd|<script>\"x\"</script>", "'@SUM(A1);'+1", "'-2 Rue du Pont", "");
    assertThat(Files.getPosixFilePermissions(directory.resolve("0")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(
            Files.getPosixFilePermissions(directory.resolve("0/mail-merge-00000010-00000011.csv")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void keepsALanguageThatHasNoLetter() throws IOException {
    CSVRecord row = writeMailMerge(0, SpreadsheetCsv.COMMA, ',').get(setup.findRollIndex("9"));

    assertThat(row.toMap()).containsEntry("language", "ja").containsEntry("letter_language", "en");
    assertThat(row.get("link")).contains("&lang=ja&");
  }

  @Test
  void tellsVotersHowToRecognizeThePage() throws IOException {
    assertThat(writeLetter(setup.findRollIndex("105")))
        .content(UTF_8)
        .contains("0123abcd 0123abcd", "All letters must show the same address", "Camera app");
  }

  @Test
  void printsThePostponedClosingTime() {
    Reschedule postponement =
        new Reschedule(
            0,
            Instant.parse("2030-06-02T09:00:00Z").toEpochMilli(),
            Instant.parse("2030-06-03T10:00:00Z").toEpochMilli());
    Mailing mailing =
        new Mailing(setup.getManifest(), 0, VotingAddresses.of(PAGE_URL), Optional.empty())
            .withPostponement(TestSetup.KEYS.signReschedule(postponement));
    Letter letter =
        new Letter(
            0,
            new Voter("1", "Ann", List.of("Bern"), ""),
            mailing.defaultLanguage(),
            getCode(0, 0),
            PAGE_URL.toString(),
            OptionalLong.of(135));

    assertThat(new PrintFormat(mailing, PrintFormat.Size.STANDARD).formatLetter(letter))
        .contains(
            "Sunday, 2 June 2030, 11:00",
            "Monday, 3 June 2030, 12:00 (UTC+02:00)",
            "Replacement no. 135")
        .doesNotContain("20:00");
  }

  @Test
  void printsInTheVotersLanguageWithOnlyItsOwnCode() throws IOException {
    int rollIndex = setup.findRollIndex("müller");

    assertThat(writeLetter(rollIndex))
        .content(UTF_8)
        .contains(
            "Abstimmung über die Brücke",
            "Ihr Abstimmungsbrief 2 von 2",
            "Sonntag, 2. Juni 2030, 20:00 (UTC+02:00)",
            getCode(1, rollIndex))
        .doesNotContain(getCode(0, rollIndex));
    assertThat(writeLetter(setup.findRollIndex("8")))
        .content(UTF_8)
        .contains("Numéro d’électeur", "&lt;script&gt;")
        .doesNotContain("<script");
    assertThat(writeLetter(setup.findRollIndex("ليلى")))
        .content(UTF_8)
        .contains("Bridge &lt;referendum&gt;", "<bdi>ليلى حسن</bdi>", "東京都");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://vote.example.org", "https://vote.example.org/#page=watch"})
  void refusesAnUnusablePageUrl(String url) {
    assertThatThrownBy(() -> VotingAddresses.of(URI.create(url)))
        .hasMessageContaining("expected an https URL");
  }

  @Test
  @Timeout(300)
  void rendersAQrCodeThatDecodesToTheLink() throws Exception {
    String chromium = System.getenv("MIXVOTE_CHROMIUM");
    assumeTrue(chromium != null, "MIXVOTE_CHROMIUM is not set");
    Path screenshot = directory.resolve("letter.png");
    Process browser =
        new ProcessBuilder(
                chromium,
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-background-networking",
                "--user-data-dir=" + directory.resolve("profile"),
                "--window-size=794,1123",
                "--force-device-scale-factor=3",
                "--screenshot=" + screenshot,
                writeLetter(3).toUri().toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor()).isZero();
    } finally {
      browser.destroyForcibly();
    }

    // A camera sees the code with its surroundings: here, the right half of the middle third.
    BufferedImage image = ImageIO.read(screenshot.toFile());
    int width = image.getWidth() / 2;
    int height = image.getHeight() / 3;
    BinaryBitmap bitmap =
        new BinaryBitmap(
            new HybridBinarizer(
                new RGBLuminanceSource(
                    width, height, image.getRGB(width, height, width, height, null, 0, width))));
    assertThat(
            new QRCodeMultiReader().decodeMultiple(bitmap, Map.of(DecodeHintType.TRY_HARDER, true)))
        .extracting(result -> result.getText())
        .contains(buildExpectedLink(3));
  }

  private static String buildExpectedLink(int rollIndex) throws IOException {
    return "https://vote.example.org/#election=%s&lang=%s&voter=%s&code=&code=%s"
        .formatted(
            setup.getManifest().getElectionId(),
            setup.getRegistrar(1).getVoters().readVoter(rollIndex).voter().language(),
            rollIndex,
            getCode(1, rollIndex));
  }

  private static String getCode(int registrarIndex, int rollIndex) {
    return setup.getRegistrar(registrarIndex).getRegistrar().deriveCode(rollIndex).exposeText();
  }

  private Path writeLetter(int rollIndex) throws IOException {
    Mailing mailing =
        new Mailing(
            setup.getManifest(),
            1,
            new VotingAddresses(
                PAGE_URL,
                Optional.empty(),
                Optional.empty(),
                List.of(),
                Optional.of(Hash.fromHex("0123abcd".repeat(8)))),
            Optional.empty());
    Path output = directory.resolve("letter-" + rollIndex);
    new LetterWriter(
            setup.getRegistrar(1), mailing, new PrintFormat(mailing, PrintFormat.Size.STANDARD))
        .writeBatches(selectRange(rollIndex, rollIndex + 1), 1000, output, _ -> {});
    return output.resolve("letters-%1$08d-%1$08d.html".formatted(rollIndex));
  }

  private List<CSVRecord> writeMailMerge(int registrarIndex, SpreadsheetCsv csv, char separator)
      throws IOException {
    Mailing mailing =
        new Mailing(
            setup.getManifest(), registrarIndex, VotingAddresses.of(PAGE_URL), Optional.empty());
    Path output = directory.resolve(String.valueOf(registrarIndex));
    LetterWriter.Summary summary =
        new LetterWriter(
                setup.getRegistrar(registrarIndex), mailing, new MailMergeFormat(mailing, csv))
            .writeBatches(selectRange(0, TestSetup.ROLL_SIZE), 5, output, _ -> {});
    assertThat(summary.firstVoterByScript()).containsOnlyKeys("ARABIC", "HAN");
    assertThat(summary.fallbackCounts()).isEqualTo(Map.of("ja", 1L));
    List<CSVRecord> rows = new ArrayList<>();
    try (Stream<Path> files = Files.list(output)) {
      for (Path file : files.sorted().toList()) {
        String text = Files.readString(file);
        assertThat(text).startsWith("\ufeff");
        rows.addAll(
            CSVParser.parse(
                    text.substring(1),
                    CSVFormat.RFC4180.builder().setHeader().setDelimiter(separator).get())
                .getRecords());
      }
    }
    return rows;
  }

  private static BitSet selectRange(int fromIndex, int toIndex) {
    BitSet rollIndexes = new BitSet();
    rollIndexes.set(fromIndex, toIndex);
    return rollIndexes;
  }
}
