package org.mixvote.replica.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.election.testing.TestElection;

class VotingPageTest {
  @Test
  void usesABrotliCopyOnlyOfTheSamePage(@TempDir Path directory) throws IOException {
    String page =
        "<meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; connect-src *\">";
    Path file = Files.writeString(directory.resolve("page"), page);
    PageConfiguration configuration =
        new PageConfiguration(
            new TestElection(1, 1, 1, builder -> builder.setMinimumBallotCount(1)).getManifest(),
            List.of(),
            List.of());
    Path copy = Files.write(directory.resolve("page.br"), encodeUncompressed(page));
    assertThat(VotingPage.read(file).buildFiles(configuration)).containsKey("index.html.br");

    for (byte[] bytes :
        List.of(encodeUncompressed(page + " "), new byte[] {1, 2, 3}, new byte[0])) {
      Files.write(copy, bytes);
      assertThat(VotingPage.read(file).buildFiles(configuration))
          .containsKey("index.html.gz")
          .doesNotContainKey("index.html.br");
    }
  }

  /** Returns one uncompressed meta-block of RFC 7932, and the empty last one. */
  private static byte[] encodeUncompressed(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int header = ((bytes.length - 1) << 4) | (1 << 20);
    return new ByteWriter()
        .writeUint8(header & 0xff)
        .writeUint8((header >> 8) & 0xff)
        .writeUint8(header >> 16)
        .writeBytes(bytes)
        .writeUint8(3)
        .toBytes();
  }

  @Test
  void refusesAnAlteredOrTruncatedScript(@TempDir Path directory) throws IOException {
    String script = "start();\n";
    String page =
        """
        <meta http-equiv="Content-Security-Policy" content="script-src 'sha256-%s'; connect-src *">
        <script>%s</script>
        """
            .formatted(
                Base64.getEncoder().encodeToString(Hash.compute(script.getBytes(UTF_8)).toBytes()),
                script);
    Path file = Files.writeString(directory.resolve("page"), page);
    assertThat(VotingPage.read(file).toBytes()).isEqualTo(page.getBytes(UTF_8));

    for (String damagedPage : List.of(page.replace("start", "\0"), page.replace("</script>", ""))) {
      Files.writeString(file, damagedPage);
      assertThatThrownBy(() -> VotingPage.read(file)).hasMessageContaining("is damaged");
    }
  }
}
