package org.mixvote.administration.deposit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.mixvote.election.manifest.ShuffleScheme;

class DepositReadmeTest {
  @Test
  void warnsExactlyAboveTheSecondVerifiersLimit() throws IOException {
    Matcher definition =
        Pattern.compile("MAXIMUM_TERELIUS_WIKSTROM_ROLL_SIZE = ([\\d_]+)")
            .matcher(Files.readString(Path.of("../web/src/verifier/limits.ts")));
    assertThat(definition.find()).isTrue();
    int limit = Integer.parseInt(definition.group(1).replace("_", ""));
    ShuffleScheme scheme = new ShuffleScheme.TereliusWikstrom();

    assertThat(DepositReadme.findWarning(scheme, limit)).isEmpty();
    assertThat(DepositReadme.findWarning(scheme, limit + 1)).get().asString().contains("audit");
    assertThat(DepositReadme.findWarning(new ShuffleScheme.BayerGroth(1), limit + 1)).isEmpty();
  }
}
