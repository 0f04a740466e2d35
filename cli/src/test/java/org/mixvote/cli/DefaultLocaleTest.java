package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DefaultLocaleTest {
  @Test
  void opensAKeyThatAnEarlierReleaseWroteInATurkishLocale(@TempDir Path directory)
      throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    Path keyFile = fixture.resolvePath("mixer-0/secret.key");
    Files.writeString(keyFile, Files.readString(keyFile).replace("\"mixer\"", "\"mıxer\""));

    assertThat(keyFile).content().contains("mıxer");
    fixture
        .runCommand("key check --key ./mixer-0/secret.key --identity ./public/mixer-0.json")
        .assertSuccess();
  }

  /** Turkish has a dotless lower-case I, and Egyptian Arabic has its own digits. */
  @ParameterizedTest
  @ValueSource(strings = {"tr", "ar-EG"})
  void formatsDoNotDependOnTheLocale(String languageTag, @TempDir Path directory) throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    Locale originalLocale = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag(languageTag));
    try {
      fixture
          .runCommand("keygen --role MIXER --name Izmir --key ./key --identity ./identity.json")
          .assertSuccess();
      assertThat(fixture.resolvePath("identity.json")).content().contains("\"mixer\"");
      fixture
          .runCommand(
              "audit ./auditor/archive --election-id " + fixture.readManifest().getElectionId())
          .assertSuccess();
    } finally {
      Locale.setDefault(originalLocale);
    }
  }
}
