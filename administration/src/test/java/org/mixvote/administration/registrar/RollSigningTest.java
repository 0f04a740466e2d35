package org.mixvote.administration.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.voters.Voter;
import org.mixvote.common.ProgressListener;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.election.manifest.Manifest;

class RollSigningTest {
  @TempDir Path directory;
  private TestSetup setup;

  @BeforeEach
  void runSetup() throws IOException {
    setup = new TestSetup(directory);
  }

  @Test
  void numbersVotersAlikeWhateverTheRowOrderAndSpelling() throws IOException {
    assertThat(listIds(setup.getRegistrar(0)))
        .hasSize(TestSetup.ROLL_SIZE)
        .isEqualTo(listIds(setup.getRegistrar(1)));
  }

  @Test
  void publishesNothingThatTheListAndTheManifestSettingsDetermine(
      @TempDir Path firstDirectory, @TempDir Path secondDirectory) throws IOException {
    ElectionDraft election = ElectionDraft.from(setup.getManifest());
    RegistrarDirectory first =
        new TestSetup(firstDirectory, DraftFile.create(election)).getRegistrar(0);
    RegistrarDirectory second =
        new TestSetup(secondDirectory, DraftFile.create(election)).getRegistrar(0);

    assertThat(listIds(first)).isNotEqualTo(listIds(second));
    assertThat(first.getAssignment().findVotersAbsentFrom(second.getAssignment()).cardinality())
        .isEqualTo(TestSetup.ROLL_SIZE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"999,Voter 105", "105,Another Person"})
  void namesTheVoterOnWhomTheListsDisagree(String replacement) throws IOException {
    setup.importAndIssue("changed", 1, replaceVoter(replacement));

    assertThatThrownBy(() -> setup.signRoll(setup.getRegistrar(0), "0", "changed"))
        .hasMessageContainingAll("roll.assignment", "lacks 1 of your voters", "[105]");
  }

  @Test
  void printsNoLettersFromAListThatWasChangedAfterSigning() throws IOException {
    RegistrarDirectory changed = setup.importAndIssue("changed", 0, replaceVoter("999,Voter 105"));
    setup.importAndIssue("also-changed", 1, replaceVoter("999,Voter 105"));
    assertThatThrownBy(() -> changed.requireManifest(setup.getManifest()))
        .hasMessageContaining("registrar.roll");

    setup.signRoll(changed, "changed", "also-changed");

    assertThatThrownBy(() -> changed.requireManifest(setup.getManifest()))
        .hasMessageContaining("registrar.roll");
  }

  @Test
  void rebuildsALostDirectoryWithCorrectedAddresses() throws IOException {
    RegistrarDirectory rebuilt =
        setup.importAndIssue(
            "moved",
            0,
            TestSetup.listRows().stream()
                .map(row -> row.replace("Main Street", "High Street"))
                .toList());

    assertThat(setup.signRoll(rebuilt, "moved", "1"))
        .isEqualTo(setup.getManifest().getRollReference().id());
    rebuilt.requireManifest(setup.getManifest());
  }

  @Test
  void refusesAManifestWhoseSettingsDifferFromTheDraft() {
    Manifest altered =
        Manifest.decode(
            new String(setup.getManifest().toBytes(), UTF_8)
                .replace("Bridge", "Tunnel")
                .getBytes(UTF_8));

    assertThatThrownBy(() -> setup.getRegistrar(0).requireManifest(altered))
        .hasMessageContaining("registrar.manifest");
  }

  @Test
  void refusesASubstitutedOwnPart() {
    Registrar first = setup.getRegistrar(0).getRegistrar();
    Registrar second = setup.getRegistrar(1).getRegistrar();
    RollPart substitute =
        RollPart.create(
            setup.getManifest().getNonce(),
            0,
            TestSetup.ROLL_SIZE,
            second::deriveCode,
            ProgressListener.NONE);

    assertThatThrownBy(() -> first.signRoll(List.of(substitute, second.createRollPart())))
        .hasMessageContaining("roll.own_part");
  }

  @Test
  void refusesDamagedFilesAndAListOfAnotherSize() throws IOException {
    for (String name : List.of("part-1", "data-0/voters.bin")) {
      byte[] bytes = Files.readAllBytes(directory.resolve(name));
      bytes[bytes.length - 10] ^= 1;
      Files.write(directory.resolve(name), bytes);
    }

    assertThatThrownBy(() -> setup.signRoll(setup.getRegistrar(0), "0", "1"))
        .hasMessageContainingAll("part-1", "registrar_file.signature");
    assertThatThrownBy(() -> listIds(setup.getRegistrar(0)))
        .hasMessageContaining("is damaged at voter number 11");
    assertThatThrownBy(() -> setup.importAndIssue("short", 0, TestSetup.listRows().subList(0, 11)))
        .hasMessageContaining("has 11 accepted voters, but the draft's roll_size is 12");
  }

  @Test
  void statesTheSizeOfATruncatedPart() throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve("part-1"));
    Files.write(directory.resolve("part-1"), Arrays.copyOf(bytes, bytes.length - 1));

    assertThatThrownBy(() -> setup.signRoll(setup.getRegistrar(0), "0", "1"))
        .hasMessageContainingAll(
            "part-1", "has " + (bytes.length - 1) + " bytes, expected " + bytes.length);
  }

  private static List<String> replaceVoter(String replacement) {
    return TestSetup.listRows().stream()
        .map(row -> row.replace("105,Voter 105", replacement))
        .toList();
  }

  private static List<String> listIds(RegistrarDirectory registrar) throws IOException {
    List<String> ids = new ArrayList<>();
    registrar
        .getVoters()
        .readVoters(_ -> true, entry -> ids.add(Voter.normalizeId(entry.voter().id())));
    return ids;
  }
}
