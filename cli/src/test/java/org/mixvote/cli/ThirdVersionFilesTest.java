package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.trustee.storage.TrusteeDirectory;

/**
 * Opens the files of commit 240f5e81 that the earlier fixtures of {@link CompatibilityTest} lack.
 */
class ThirdVersionFilesTest {
  private ReleaseFixture fixture;
  private String idOption;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("240f5e81", directory);
    idOption = " --election-id " + fixture.readManifest().getElectionId().toHex();
  }

  @Test
  void letterKeepsTheReissuedAddressAndThePostponedTime() {
    fixture
        .runCommand(
            "reissue letter ./public/reissue.receipt --output ./letter.html --key ./registrar-0/secret.key --data-directory ./registrar-0/data --url https://vote.example.org --manifest ./public/manifest.json"
                + idOption)
        .assertSuccess();

    assertThat(fixture.resolvePath("letter.html")).content(UTF_8).contains("Lane", "23:00");
  }

  @Test
  void forkEvidenceStillRaisesItsAlarm() {
    assertThat(TrusteeDirectory.findStoredAlarm(fixture.resolvePath("mixer-0/data"))).isEmpty();
    assertThat(TrusteeDirectory.findStoredAlarm(fixture.resolvePath("mixer-0/fork-data")))
        .hasValueSatisfying(alarm -> assertThat(alarm.getCheckName()).isEqualTo("log.fork"));
  }

  @Test
  void exportForVerificatumHasTheSameBytes() throws IOException {
    fixture
        .runCommand("export verificatum ./auditor/archive --output-directory ./export" + idOption)
        .assertSuccess();

    Path stored = fixture.resolvePath("auditor/verificatum");
    Path exported = fixture.resolvePath("export");
    List<Path> files = Directories.listFiles(stored);
    assertThat(files).hasSize(32).hasSameSizeAs(Directories.listFiles(exported));
    for (Path file : files) {
      assertThat(exported.resolve(stored.relativize(file))).hasSameBinaryContentAs(file);
    }
  }
}
