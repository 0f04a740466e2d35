package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.audit.facts.FactsText;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.result.Tally;
import org.mixvote.election.verification.TranscriptReport;

/**
 * Audits every sample. Each archive stays in {@code target/archives/NAME/board}, with the audit's
 * verdict in {@code verdict.json} beside it, for the comparison with the TypeScript verifier.
 */
class SampleArchivesTest {
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "archives");

  private record Finding(String trustee, String check) {}

  private record Verdict(
      int formatVersion,
      Hash electionId,
      boolean verified,
      @Nullable String failure,
      @Nullable Outcome outcome,
      @Nullable Tally tally,
      List<String> acceptedShuffles,
      List<Finding> misconduct,
      @Nullable ElectionFacts facts,
      List<String> factLines,
      List<AuditCheck> checks) {}

  @BeforeAll
  static void deleteEarlierArchives() throws IOException {
    Directories.deleteDirectory(OUTPUT_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource({
    "org.mixvote.client.audit.ValidSamples#listSamples",
    "org.mixvote.client.audit.BayerGrothSamples#listValidSamples",
    "org.mixvote.client.audit.OrderSamples#listValidSamples",
    "org.mixvote.client.audit.DirectorySamples#listValidSamples"
  })
  void verifiesValidElection(Sample sample) throws IOException {
    SampleElection run = sample.runScript();
    Verdict verdict = auditSample("good-" + sample.name(), run);
    assertThat(verdict.failure()).isNull();
    assertThat(verdict.verified()).isTrue();
    assertThat(Optional.ofNullable(verdict.tally())).isEqualTo(run.driver.getSnapshot().getTally());
    assertThat(verdict.misconduct())
        .map(finding -> finding.trustee() + ": " + finding.check())
        .containsExactlyInAnyOrderElementsOf(sample.expectedFindings());
  }

  @ParameterizedTest
  @MethodSource({
    "org.mixvote.client.audit.DirectorySamples#listInvalidSamples",
    "org.mixvote.client.audit.BayerGrothSamples#listInvalidSamples",
    "org.mixvote.client.audit.FalseProofSamples#listSamples",
    "org.mixvote.client.audit.OrderSamples#listInvalidSamples",
    "org.mixvote.client.audit.InvalidLogSamples#listSamples"
  })
  void refusesInvalidElection(Sample sample) throws IOException {
    Verdict verdict = auditSample("bad-" + sample.name(), sample.runScript());
    assertThat(verdict.verified()).isFalse();
    assertThat("%s %s".formatted(verdict.checks().getLast(), verdict.misconduct()))
        .as(sample.name())
        .contains(sample.expectedFindings());
  }

  private static Verdict auditSample(String name, SampleElection run) throws IOException {
    Path board = OUTPUT_DIRECTORY.resolve(name).resolve("board");
    run.writeArchive(board);
    AuditReport report =
        Audit.auditBoard(BoardSource.openDirectory(board), run.getElectionId(), (_, _, _) -> {});
    Optional<TranscriptReport> transcript = report.election().map(AuditedElection::transcript);
    Optional<ElectionFacts> facts = report.election().map(AuditedElection::facts);
    Verdict verdict =
        new Verdict(
            1,
            run.getElectionId(),
            report.isVerified(),
            report.getFailure().orElse(null),
            report
                .election()
                .flatMap(election -> election.state().getSnapshot().getOutcome())
                .orElse(null),
            transcript.flatMap(TranscriptReport::tally).orElse(null),
            transcript.stream()
                .flatMap(found -> found.acceptedShuffles().stream())
                .map(TrusteeId::toString)
                .toList(),
            report.misconduct().stream()
                .map(found -> new Finding(found.trustee().toString(), found.checkName()))
                .toList(),
            facts.orElse(null),
            facts.map(FactsText::formatFacts).orElse(List.of()),
            report.checks());
    Files.write(board.resolveSibling("verdict.json"), Json.encodePretty(verdict));
    return verdict;
  }
}
