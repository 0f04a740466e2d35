package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.audit.AuditedElection;
import org.mixvote.audit.facts.FactsText;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;

class ElectionFactsTest {
  private static final Question SWAPPED_QUESTION =
      new Question(
          "bridge",
          LocalizedText.of(Map.of("en", "A \"bridge\"?", "de", "Brücke?")),
          List.of(
              new Choice("yes", LocalizedText.ofEnglish("No")),
              new Choice("no", LocalizedText.ofEnglish("Yes"))));

  /**
   * Valid, but with swapped texts, repeated keys, 23 outages, and reissues just before the close.
   */
  static final Sample IRREGULAR_SAMPLE =
      new Sample(
          "irregular-conduct",
          new TestElection(
              4,
              1,
              IntStream.of(0, 1, 2, 3, 4, 3, 4, 3),
              builder -> builder.setRehearsal(true).setQuestions(List.of(SWAPPED_QUESTION))),
          ElectionFactsTest::runIrregularElection,
          List.of());

  @TempDir private Path directory;

  @Test
  void statesTextsRepeatedKeysOutagesAndReissues() throws IOException {
    List<String> lines = FactsText.formatFacts(auditRun(IRREGULAR_SAMPLE.runScript()).facts());

    assertThat(lines)
        .containsSubsequence(
            "REHEARSAL: this election is not binding",
            "Title: en \"Test referendum\"",
            "Question bridge: de \"Brücke?\", en \"A \\\"bridge\\\"?\"",
            "  Choice yes: en \"No\"",
            "Roll: 8 credentials, 5 with a repeated key",
            "  First roll indexes with a repeated key: [3, 4, 5, 6, 7]",
            "Polls scheduled: 2030-06-02T04:00:00Z to 2030-06-02T18:00:00Z",
            "Polls opened: 2030-06-02T04:00:00Z",
            "Polls closed: 2030-06-03T18:00:00Z",
            "Uptime while polls were open: 0 h 4 min 59.001 s of 14 h 0 min 0 s scheduled",
            "Outages (gaps between ticks above 13 s): 23, in total 13 h 59 min 47 s",
            "  13 h 38 min 46.999 s from 2030-06-02T04:21:13Z",
            "Reissues: 4, of 3 credentials; 2 after the credential had voted",
            "  1 from 2030-06-02T04:00:00Z to 2030-06-02T04:00:00Z",
            "  3 from 2030-06-02T17:59:59.999Z to 2030-06-02T17:59:59.999Z",
            "Ballots cast after a reissue: 3; 2 current at the close; 1 replaced a ballot of an earlier key");
    assertThat(lines).filteredOn(line -> line.contains(" s from ")).hasSize(20);
  }

  @Test
  void statesSuspensionsAndLateComplaintsUpToTheOutcome() throws IOException {
    SampleElection run = new SampleElection(SampleElection.ELECTION);
    RuleSamples.runCurrentRules(run);
    AuditedElection atOutcome = auditRun(run);
    run.trustees.postAccusation(TrusteeId.ofReplica(3), TrusteeId.ofMixer(2), 0);
    AuditedElection later = auditRun(run);

    assertThat(later.facts()).isEqualTo(atOutcome.facts());
    assertThat(later.facts().outcomeLogRoot()).isEqualTo(atOutcome.checkpoint().getRoot().toHex());
    assertThat(later.outcomeTranscript())
        .isEqualTo(atOutcome.transcript())
        .isNotEqualTo(later.transcript());
    assertThat(String.join("\n", FactsText.formatFacts(later.facts())))
        .containsSubsequence(
            "Binding election",
            "Rescheduled at 2030-06-02T18:01:00Z",
            "to 2030-06-02T18:01:00.001Z",
            "Polls suspended: 2030-06-02T18:01:00Z",
            "ended by reschedule",
            "ended by close_confirmation",
            "Complaint after the key was final: replica 0 against replica 3");
  }

  private static void runIrregularElection(SampleElection run) {
    run.driver.openPolls();
    long openingTimeMs = run.driver.getSnapshot().schedule().openingTimeMs();
    long closingTimeMs = run.driver.getSnapshot().schedule().closingTimeMs();
    Hash originalHash = castBallot(run, 0, 0, Optional.empty());
    castBallot(run, 1, 0, Optional.empty());
    run.driver.appendEntry(run.election.createReissue(2, 0, 1));
    IntStream.range(0, 22)
        .forEach(minute -> run.driver.appendTick(openingTimeMs + 13_000 + minute * 60_000L));
    run.driver.appendTick(closingTimeMs - 1);
    run.driver.appendEntry(run.election.createReissue(0, 0, 1));
    run.driver.appendEntry(run.election.createReissue(1, 0, 1));
    run.driver.appendEntry(run.election.createReissue(2, 1, 2));
    castBallot(run, 0, 1, Optional.of(castBallot(run, 0, 1, Optional.of(originalHash))));
    castBallot(run, 2, 2, Optional.empty());
    run.driver.appendTick(closingTimeMs + 86_400_000);
    run.driver.appendEntry(run.election.signCloseConfirmation(closingTimeMs + 86_400_000));
  }

  private static Hash castBallot(
      SampleElection run, int rollIndex, int issueNumber, Optional<Hash> replacedHash) {
    BallotEntry entry =
        new BallotEntry(
            run.driver
                .encryptAnswers(1)
                .sign(
                    rollIndex,
                    run.election.deriveCredential(rollIndex, issueNumber),
                    replacedHash));
    run.driver.appendEntry(entry);
    return entry.computeHash();
  }

  private AuditedElection auditRun(SampleElection run) throws IOException {
    Path archive = Files.createTempDirectory(directory, "archive");
    run.writeArchive(archive);
    return Audit.auditBoard(
            BoardSource.openDirectory(archive), run.getElectionId(), (_, _, _) -> {})
        .election()
        .orElseThrow();
  }
}
