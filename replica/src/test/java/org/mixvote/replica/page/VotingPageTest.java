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
import org.mixvote.common.Hash;

class VotingPageTest {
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
