package org.mixvote.administration.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditedElection;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestArchive;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReference;

/** A published file of version 1, for a board with one false accusation. */
class PublishedResultTest {
  @TempDir Path directory;
  private BoardSource source;
  private AuditedElection election;
  private ObjectNode currentExport;
  private ObjectNode version1Export;
  private String unfinishedCheckpoint;
  private boolean hasLateFalsePlaintexts;

  @Test
  void namesThePublicPagesSummaryAsSuch() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("summary.json"), "{\"format_version\": 1, \"tally\": {}}");
    assertThatThrownBy(() -> PublishedResult.readFile(file))
        .hasMessageContaining("the public page's summary");
  }

  @Test
  void readsAnExportThatIsLargerThanAnyManifest() throws IOException {
    runElection(builder -> builder);
    byte[] export = Json.encodePretty(currentExport);
    Path file = Files.writeString(directory.resolve("result.json"), " ".repeat(8 << 20));
    Files.write(file, export, StandardOpenOption.APPEND);

    assertThat(PublishedResult.readFile(file).compareWithBoard(election, source).passed()).isTrue();
  }

  @Test
  void comparesEveryKeyOfVersion1() throws IOException {
    runElection(builder -> builder.setRuleSettings(null));
    assertThat(compareFile(_ -> {}).passed()).isTrue();

    for (String key : version1Export.properties().stream().map(Map.Entry::getKey).toList()) {
      if (!key.equals("format_version")) {
        assertThat(compareFile(file -> file.remove(key)).passed()).as("without %s", key).isFalse();
        assertThat(compareFile(file -> file.put(key, 77)).passed()).as("false %s", key).isFalse();
      }
    }
    for (String key : List.of("outcome", "voter_count", "facts", "remark")) {
      assertDifference(file -> file.put(key, 1), "$." + key);
    }
    assertDifference(file -> file.put("format_version", 1.5), "$.format_version");
    assertDifference(
        file -> file.putArray("checkpoint_signers").add("Another"), "$.checkpoint_signers[0]");
    assertDifference(file -> file.put("checkpoint", unfinishedCheckpoint), "$.checkpoint");
  }

  @Test
  void comparesTheAuthorAndEntryOfEachFindingOfVersion1() throws IOException {
    runElection(builder -> builder.setRuleSettings(null));
    String finding = version1Export.requiredAt("/misconduct/0").asText();

    assertThat(compareFile(file -> file.putArray("misconduct").add(finding + ".")).passed())
        .isTrue();
    assertDifference(file -> file.putArray("misconduct"), "$.misconduct[0] is absent");
    for (String falseFinding :
        List.of(finding.replaceFirst("replica", "mixer"), finding.replace("entry ", "entry 1"))) {
      assertDifference(
          file -> file.putArray("misconduct").add(finding).add(falseFinding), "$.misconduct[1]");
    }
  }

  @Test
  void refusesVersion1ForALaterManifest() throws IOException {
    runElection(UnaryOperator.identity());

    assertDifference(_ -> {}, "$.format_version is 1");
    assertThat(compareFile(file -> file.removeAll().setAll(currentExport)).passed()).isTrue();
  }

  @Test
  void acceptsAnEarlierExportOfVersion2WithoutLaterFindings() throws IOException {
    hasLateFalsePlaintexts = true;
    runElection(UnaryOperator.identity());
    assertThat(currentExport.requiredAt("/misconduct/1").asText()).contains("plaintexts.mismatch");

    AuditCheck earlier =
        compareFile(file -> replaceWithCurrentExport(file).withArray("misconduct").remove(1));
    assertThat(earlier.passed()).as("%s", earlier).isTrue();
    assertThat(earlier.detail()).contains("lacks this report's findings");
    assertDifference(
        file -> replaceWithCurrentExport(file).withArray("misconduct").remove(0),
        "$.misconduct[0]");
  }

  @Test
  void requiresEveryFindingForAManifestOfVersion3() throws IOException {
    hasLateFalsePlaintexts = true;
    runElection(builder -> builder.setRuleSettings(TestElection.VERSION_3_RULE_SETTINGS));
    assertThat(currentExport.requiredAt("/misconduct/1").asText()).contains("plaintexts.mismatch");

    assertThat(compareFile(this::replaceWithCurrentExport).passed()).isTrue();
    assertDifference(
        file -> replaceWithCurrentExport(file).withArray("misconduct").remove(1),
        "$.misconduct[1] is absent");
  }

  private ObjectNode replaceWithCurrentExport(ObjectNode file) {
    return file.removeAll().setAll(currentExport.deepCopy());
  }

  private void assertDifference(Consumer<ObjectNode> edit, String expectedText) throws IOException {
    AuditCheck check = compareFile(edit);
    assertThat(check.passed()).as("%s", check).isFalse();
    assertThat(check.detail()).contains(expectedText);
  }

  private AuditCheck compareFile(Consumer<ObjectNode> edit) throws IOException {
    ObjectNode document = version1Export.deepCopy();
    edit.accept(document);
    Path file = Files.write(directory.resolve("result.json"), Json.encode(document));
    return PublishedResult.readFile(file).compareWithBoard(election, source);
  }

  private void runElection(UnaryOperator<ManifestBuilder> settings) throws IOException {
    TestElection keys =
        new TestElection(
            hasLateFalsePlaintexts ? 4 : 1,
            1,
            4,
            builder -> settings.apply(builder.setMinimumBallotCount(3)));
    ElectionDriver driver = new ElectionDriver(keys);
    ProvingTrustees trustees = new ProvingTrustees(keys, driver);
    Path archiveDirectory = directory.resolve("archive");
    TestArchive archive = new TestArchive(keys, archiveDirectory);
    driver.openPolls();
    IntStream.range(0, 3).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    archive.writeLog(driver.getLog());
    unfinishedCheckpoint = Files.readString(archiveDirectory.resolve("checkpoint"));
    trustees.runHonestSteps(0, 1);
    trustees.decryptHonestly(keys.getManifest().getTrustees());
    trustees.postAccusation(TrusteeId.ofReplica(0), TrusteeId.ofMixer(0), 0);
    if (hasLateFalsePlaintexts) {
      trustees.postPlaintexts(
          TrusteeId.ofReplica(3),
          0,
          _ -> RecordCodec.encodePoints(PointArray.of(List.of(Point.GENERATOR))));
    }
    trustees.certifyTally(new Tally(3, 0, List.of(new QuestionTally(List.of(3L, 0L), 0))));
    for (BlobReference reference : driver.getSnapshot().blobs()) {
      archive.writeBlob(trustees.openBlob(reference));
    }
    archive.writeLog(driver.getLog());
    source = BoardSource.openDirectory(archiveDirectory);
    election =
        Audit.auditBoard(source, keys.getManifest().getElectionId(), (_, _, _) -> {})
            .election()
            .orElseThrow();
    currentExport = Json.decode(Json.encode(ResultDocument.from(election)), ObjectNode.class);
    version1Export =
        currentExport
            .deepCopy()
            .remove(List.of("outcome", "minimum_ballot_count", "voter_count", "facts"));
    version1Export
        .put("format_version", 1)
        .put("checkpoint", Files.readString(archiveDirectory.resolve("checkpoint")))
        .putArray("checkpoint_signers")
        .add(keys.getManifest().getReplicas().getFirst().name());
  }
}
