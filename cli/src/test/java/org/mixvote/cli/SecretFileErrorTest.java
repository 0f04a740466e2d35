package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names a secret file in place of each input file of a command, as a user does by mistake. */
class SecretFileErrorTest {
  private static final String SECRET = "xylophon";
  private static final String SECRET_NUMBER = "918273645";
  private static final List<String> SECRET_CONTENTS =
      List.of(
          SECRET + " battery staple\n",
          SECRET + "," + SECRET + ";" + SECRET,
          SECRET + "=" + SECRET_NUMBER,
          "\"" + SECRET + " battery\"",
          "{" + SECRET + " battery",
          SECRET_NUMBER + "000",
          SECRET + "-AAAA-BBBB\n" + SECRET + "-CCCC-DDDD\n",
          "-----BEGIN PRIVATE KEY-----\n" + SECRET + "\n-----END PRIVATE KEY-----\n",
          "{\"seed\": \""
              + SECRET
              + "\", \"format_version\": 1, \"role\": \"mixer\", \"name\": \"A\"}",
          "{\n\"format_version\": 1,\n\"role\": \"mixer\",\n\"name\": \"A\",\n\"seed\": \""
              + SECRET
              + "\"\n}");

  @TempDir static Path directory;
  private static ReleaseFixture fixture;

  @BeforeAll
  static void extractFixture() throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key check --key ./mixer-0/secret.key --identity ./secret",
        "key check --key ./secret --identity ./public/mixer-0.json",
        "key check --key ./mixer-0/secret.key --manifest ./secret ID",
        "mixer init --key ./mixer-0/secret.key --addresses ./secret --data-directory ./new MANIFEST",
        "replica init REPLICA --roll ./secret",
        "replica init REPLICA --roll ./public/roll-registrar-0.bin --voting-page ./secret",
        "replica init REPLICA --roll ./public/roll-registrar-0.bin --certificate ./secret --certificate-key ./secret",
        "election preview ./secret",
        "election draft ./secret --output ./new.json",
        "election show ./secret",
        "election check-voters ./secret --report ./new.csv",
        "election manifest --draft ./secret --roll ./public/roll-registrar-0.bin --signature ./secret --output ./new.json",
        "election manifest --draft ./public/draft.json --roll ./public/roll-registrar-0.bin --signature ./secret --output ./new.json",
        "registrar sign --key ./registrar-0/secret.key --data-directory ./registrar-0/data --roll-part ./secret --roll ./new.bin --signature ./new.sig",
        "reissue show ./secret MANIFEST",
        "postpone show ./secret MANIFEST",
        "reissue letter ./secret --key ./registrar-0/secret.key --data-directory ./registrar-0/data --url https://vote.example.org --output ./new.html MANIFEST",
        "receipt verify-evidence ./secret MANIFEST",
        "audit ./auditor/archive --state-file ./secret ID"
      })
  void errorQuotesNothingOfTheFile(String template) throws IOException {
    String command =
        template
            .replace(
                "REPLICA",
                "--key ./replica-0/secret.key --addresses ./public/addresses.json --data-directory ./new MANIFEST")
            .replace("MANIFEST", "--manifest ./public/manifest.json ID")
            .replace("ID", "--election-id " + fixture.readManifest().getElectionId());
    assertThat(SECRET_CONTENTS)
        .allSatisfy(
            content -> {
              Files.writeString(fixture.resolvePath("secret"), content);
              CommandResult result = fixture.runCommand(command).assertFailure(1, "error: ");
              assertThat(result.errors() + result.output())
                  .doesNotContainIgnoringCase(SECRET, SECRET_NUMBER);
            });
  }
}
