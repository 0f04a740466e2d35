package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParticipationCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "194d8c7"})
  void checksEnvelopesAgainstAStoredElection(String release, @TempDir Path root) throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractRelease(release, root);
    String idOption = " --election-id " + fixture.readManifest().getElectionId();
    String export =
        "participation export --data-directory ./PARTY/data --key ./PARTY/secret.key --list ./PARTY.csv --signature ./PARTY.bin"
            + idOption;
    String check =
        "participation check --manifest ./public/manifest.json --list ./registrar-1.csv --envelopes ./envelopes.csv --report ./report.csv --json"
            + idOption
            + " --signature ./registrar-0.bin";
    Files.writeString(
        root.resolve("envelopes.csv"), "id\nV0\nv1\nv2\nv3\nv4\nv5\nv6\nv7\nv8\nv9\nv10\nv11\nv12");

    fixture
        .runCommand(export.replace("PARTY", "registrar-0") + " ./replica-1/voting-data")
        .assertFailure(1, "polls have not closed");
    for (String party : new String[] {"registrar-0", "registrar-1"}) {
      fixture.runCommand(export.replace("PARTY", party) + " ./auditor/archive").assertSuccess();
    }
    fixture.runCommand(check).assertFailure(1, "there is none from registrar 1");
    assertThat(root.resolve("report.csv")).doesNotExist();

    assertThat(fixture.runCommand(check + " ./registrar-1.bin").assertSuccess().output())
        .contains("\"no_online_ballot\":1,\"online_ballot\":11,", "\"not_on_roll\":1");
    assertThat(root.resolve("report.csv")).content(UTF_8).hasLineCount(14);
  }
}
