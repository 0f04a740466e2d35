package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;

class ReceiptFileTest {
  @TempDir static Path directory;
  private static Manifest manifest;
  private static String receipt;

  @BeforeAll
  static void readFixture() throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    manifest = fixture.readManifest();
    receipt = Files.readString(fixture.resolvePath("public/reissue.receipt"));
  }

  static Stream<byte[]> restoresWhatMailAndEditorsChange() {
    Stream<String> texts =
        Stream.of(
            receipt.replace("\n", "\r\n"),
            "\ufeff" + receipt.strip(),
            receipt.replace("\n", " \n\n"),
            receipt.replace('\n', ' '),
            receipt.replaceAll(".{30}", "$0\n"),
            receipt.replace("—", "--").replaceAll("(?m)^", "> "),
            encodeQuotedPrintable(receipt),
            encodeQuotedPrintable("Für Ann:\n" + receipt.replaceAll("(?m)^", "> ")),
            "https://example.org/?a=3D\n" + receipt,
            receipt.repeat(2),
            receipt + encodeQuotedPrintable("<pre>" + receipt),
            receipt + "<pre>" + receipt.replace("+", "&#43;"),
            encodeQuotedPrintable(receipt + "--part\n<div>" + receipt.replace("\n", "<br>")),
            receipt + receipt.replaceAll("(replica/\\d+ .{9})...", "$1AAA").replace("\n", "<br>"),
            receipt.replace("—", "\fc2sp.org/tlog-proof@v1  Page 2\n—"),
            "Dear Ann,\n\n" + receipt + "\n-- \nSent from my phone");
    return Stream.concat(
        texts.map(text -> text.getBytes(UTF_8)),
        Stream.of(UTF_16, Charset.forName("windows-1252")).map(receipt::getBytes));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void restoresWhatMailAndEditorsChange(byte[] content) throws IOException {
    assertThat(readReceipt(content)).isEqualTo(receipt);
  }

  @Test
  void ignoresATruncatedCopy() throws IOException {
    for (int length = 0; length < receipt.length(); length += 13) {
      String preview = receipt.substring(0, length) + "...\n";
      for (String text :
          List.of(preview + receipt, receipt + preview, preview + encodeQuotedPrintable(receipt))) {
        assertThat(readReceipt(text.getBytes(UTF_8))).as("length %s", length).isEqualTo(receipt);
      }
    }
  }

  @Test
  void refusesASecondReceiptInAnotherEncoding() {
    String other = encodeQuotedPrintable(receipt.replace("index 119", "index 118"));
    for (String text : List.of(receipt + other, other + receipt)) {
      assertThatThrownBy(() -> readReceipt(text.getBytes(UTF_8)))
          .hasMessageContaining("more than one receipt");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"https://vote.example/#page=check&track", "vote.example/#tracking=0000-00"})
  void truncatedLinkIsNotReportedAsAMissingFile(String link) {
    new ReleaseFixture(directory)
        .runCommand(
            "receipt check %s --archive ./auditor/archive --election-id %s"
                .formatted(link, manifest.getElectionId()))
        .assertFailure(1, "has no complete tracking code");
  }

  @Test
  void mailDoesNotChangeTheNotedRescheduleCount() throws IOException {
    String text = receipt + "note:postponements:12\n";
    List<String> mails =
        List.of(
            text + "-- \n34 Main Street",
            text.replace("=", "=3D").replace("\n", "=0A=\r\n"),
            text.replace(":12", ":1=\r\n2"),
            text.replace("note:post", "note:post\n> "),
            text.replace(":12", ":1...") + text);
    for (String mail : mails) {
      for (Charset charset : List.of(UTF_8, UTF_16)) {
        Path file = Files.writeString(directory.resolve("mailed.receipt"), mail, charset);
        assertThat(ReceiptNotes.read(file).rescheduleCount()).as(mail).isEqualTo(12);
      }
    }
  }

  @Test
  void refusesAlteredContent() {
    assertThatThrownBy(() -> readReceipt(receipt.replace("index 119", "index 118").getBytes(UTF_8)))
        .isInstanceOf(VerificationException.class);
    assertThatThrownBy(() -> readReceipt(receipt.substring(0, 600).getBytes(UTF_8)))
        .hasMessageContaining("is missing");
    String otherReceipt = receipt.replace("index 119", "index 118");
    assertThatThrownBy(() -> readReceipt((receipt + otherReceipt).getBytes(UTF_8)))
        .hasMessageContaining("more than one receipt");
    assertThatThrownBy(() -> readReceipt(new byte[10])).hasMessageContaining("has no line");
    assertThatThrownBy(() -> readReceipt(Base64.getMimeEncoder().encode(receipt.getBytes(UTF_8))))
        .hasMessageContaining("mail");
  }

  @Test
  void htmlOnlyMailIsNotReportedAsAltered() {
    assertThatThrownBy(() -> readReceipt(receipt.replace("\n", "<br>\n").getBytes(UTF_8)))
        .hasMessageContaining("save its attachment or text");
  }

  private static String encodeQuotedPrintable(String text) {
    return text.replace("=", "=3D")
        .replace("—", "=E2=80=94")
        .replace("ü", "=C3=BC")
        .replaceAll("(?:=..|[^=\n]){50}", "$0=\n")
        .replace("\n", "\r\n");
  }

  private static String readReceipt(byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("edited.receipt"), content);
    return new String(
        ProposalFiles.readReceipt(file, manifest).toText(manifest.getLogIdentity()), UTF_8);
  }
}
