package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.TestElection;

/**
 * Audits the committed elections of docs/specification, so that no format or hash input changes
 * unnoticed. The vectors of a new manifest version are copied from target/.
 */
class SpecificationVectorsTest {
  private static final Tally TALLY =
      new Tally(4, 1, List.of(new QuestionTally(List.of(2L, 0L), 1)));

  private record Vectors(
      int formatVersion,
      Hash electionId,
      Tally tally,
      Map<String, String> values,
      Map<String, String> files) {}

  @TempDir private Path archive;

  @ParameterizedTest
  @ValueSource(strings = {"vectors.json", "vectors-2.json", "vectors-3.json", "vectors-4.json"})
  void committedElectionVerifiesAndGivesTheCommittedValues(String fileName) throws IOException {
    Vectors vectors =
        Json.decode(Files.readAllBytes(Path.of("../docs/specification", fileName)), Vectors.class);
    for (Map.Entry<String, String> file : vectors.files().entrySet()) {
      Path path = archive.resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.write(path, HexFormat.of().parseHex(file.getValue()));
    }
    assertThat(deriveVectors(vectors.electionId())).usingRecursiveComparison().isEqualTo(vectors);
  }

  @ParameterizedTest
  @CsvSource({"2, 20", "3, 21", "4, 21"})
  void newVectorsCoverEveryEntryType(int version, int typeCount) throws IOException {
    RuleSettings settings =
        List.of(
                TestElection.RULE_SETTINGS,
                TestElection.VERSION_3_RULE_SETTINGS,
                TestElection.VERSION_4_RULE_SETTINGS)
            .get(version - 2)
            .withEmbargoTime(TestElection.CLOSING_TIME.plusHours(1));
    SampleElection run =
        new SampleElection(
            new TestElection(
                1,
                4,
                version < 4 ? 4 : 5,
                builder -> builder.setMinimumBallotCount(3).setRuleSettings(settings)));
    if (version == 2) {
      ValidSamples.removeCheatingDealer(run);
      run.driver.openPolls();
    } else {
      VerifiableShareSamples.runReturningMixer(run);
    }
    if (version >= 4) {
      run.driver.appendEntry(run.election.createRevocation(4, 0, RevocationReason.PAPER));
    }
    runElection(run);
    run.writeArchive(archive);
    Vectors vectors = deriveVectors(run.getElectionId());
    Files.write(Path.of("target", "vectors-" + version + ".json"), Json.encodePretty(vectors));
    assertThat(vectors.values().keySet())
        .filteredOn(name -> name.contains("of type"))
        .hasSize(typeCount);
  }

  private static void runElection(SampleElection run) {
    RuleSamples.castMarkedBallot(run, List.of(1));
    ValidSamples.postAdministrativeEntries(run);
    run.driver.castBallot(1, 2);
    run.driver.castBallot(3, 0);
    run.driver.castBallot(2, 1);
    run.driver.castBallot(1, 1);
    long returnTimeMs = run.driver.getSnapshot().schedule().closingTimeMs();
    run.driver.appendTick(returnTimeMs);
    run.driver.appendEntry(run.election.signCloseConfirmation(returnTimeMs));
    long embargoTimeMs = run.driver.getSnapshot().schedule().embargoTimeMs() + 1;
    run.driver.appendEntry(run.election.signEmbargoExtension(embargoTimeMs));
    run.trustees.acquireLease(ofMixer(0));
    run.driver.expireLease();
    run.driver.postMessage(
        ofMixer(0), new ReadyMessage(false, 2, run.driver.getCascade().findKeepList(ofMixer(0))));
    run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
    run.finishCascade();
    run.driver.appendTick(embargoTimeMs);
    run.finishDecryption();
    run.trustees.postAccusation(ofReplica(0), ofMixer(1), 0);
    run.trustees.certifyTally(TALLY);
  }

  private Vectors deriveVectors(Hash electionId) throws IOException {
    BoardSource source = BoardSource.openDirectory(archive);
    AuditReport report = Audit.auditBoard(source, electionId, (_, _, _) -> {});
    assertThat(report.getFailure()).isEmpty();
    AuditedElection election = report.election().orElseThrow();
    Map<String, String> files = new TreeMap<>();
    for (Path file : Directories.listFiles(archive)) {
      files.put(
          archive.relativize(file).toString(), HexFormat.of().formatHex(Files.readAllBytes(file)));
    }
    return new Vectors(
        1,
        electionId,
        election.transcript().tally().orElseThrow(),
        VectorValues.deriveValues(election.state().getSnapshot(), source),
        new LinkedHashMap<>(files));
  }
}
