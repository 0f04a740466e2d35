package org.mixvote.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class DressRehearsalTest {
  private static final int VOTER_COUNT = 30;
  private static final String KEYS = " --registrar-key ./registrar-1.key ./registrar-0.key";
  private static final String JOIN = "rehearse --json --registrar-directory ./data-1";
  private static final String RUN = JOIN + KEYS + " --data-directory ./run --workload ./workload";

  @TempDir Path directory;

  @Test
  void refusesABindingElectionBeforeReadingAKey() throws Exception {
    try (OfficeElection election = new OfficeElection(directory, VOTER_COUNT)) {
      election.startReplicas(1, election.getManifest().getOpeningTime());

      election
          .runBoardCommand(JOIN + " --registrar-key ./absent --data-directory ./run")
          .assertFailure(1, "rehearsal.binding", "rehearsal = true");

      assertThat(directory.resolve("run")).doesNotExist();
    }
  }

  @Test
  void resumesAnInterruptedRunAndReportsEachOperator() throws Exception {
    try (OfficeElection election =
        new OfficeElection(directory, VOTER_COUNT, builder -> builder.setRehearsal(true))) {
      election.startReplicas(OfficeElection.REPLICA_COUNT, election.getManifest().getOpeningTime());
      election.startMixers(index -> index == 0 ? OptionalInt.empty() : OptionalInt.of(600 + index));
      assertUnsuitableInputIsRefused(election);
      writeWorkload("bridge", 1000);

      FutureTask<CommandResult> firstRun = new FutureTask<>(() -> election.runBoardCommand(RUN));
      Thread firstThread = Thread.ofPlatform().start(firstRun);
      election.waitForStatus(
          status ->
              status.turnout().voterCount() == VOTER_COUNT - 1
                  && requireNonNull(status.rollChanges()).ineligibleCount() == 1);
      election.runBoardCommand(RUN).assertFailure(1, "another dress rehearsal of");
      firstThread.interrupt();
      assertThat(firstRun.get().exitStatus()).isEqualTo(1);
      election
          .runBoardCommand(JOIN + KEYS + " --data-directory ./run")
          .assertFailure(1, "the ballots of another workload");
      election
          .runBoardCommand(JOIN + KEYS + " --data-directory ./other")
          .assertFailure(1, "the board has 29 ballots");
      closePolls(election);
      election.waitForPhase("finished");

      assertReport(election.runBoardCommand(RUN).assertSuccess().parseJson());
      assertThat(directory.resolve("run/history-2.jsonl")).isNotEmptyFile();
    }
  }

  private void assertUnsuitableInputIsRefused(OfficeElection election) throws IOException {
    election
        .runBoardCommand(JOIN + " --registrar-key ./registrar-0.key --data-directory ./run")
        .assertFailure(1, "the key of registrar 1");
    election
        .runBoardCommand(JOIN + KEYS + " --data-directory ./data-0")
        .assertFailure(1, "is not from a dress rehearsal");
    election.runBoardCommand(RUN + " --mixers 4").assertFailure(2, "excludes --mixers");
    writeWorkload("tunnel", 1000);
    election.runBoardCommand(RUN).assertFailure(1, "expected the manifest's [bridge [yes, no]]");
    writeWorkload("bridge", 86_400_000);
    election.runBoardCommand(RUN).assertFailure(1, "the workload takes 86400 s");
  }

  private static void closePolls(OfficeElection election) {
    String options = "--closing-time " + election.getManifest().getOpeningTime().plusSeconds(1);
    election.runBoardCommand(election.signOrder("postpone", "close", options)).assertSuccess();
  }

  private static void assertReport(JsonNode report) {
    assertThat(report.at("/tally/bridge").toString()).contains("\"yes\":19", "\"no\":10");
    assertThat(report.at("/receipts/counted").intValue()).isEqualTo(VOTER_COUNT - 1);
    assertThat(report.at("/refused_cast_count").intValue()).isZero();
    assertThat(report.has("precomputation_ms")).isFalse();
    List<JsonNode> mixers =
        report
            .required("operators")
            .valueStream()
            .filter(operator -> operator.required("role").asText().equals("mixer"))
            .toList();
    assertThat(mixers)
        .map(mixer -> mixer.path("link_rate_mbps").asText("absent"))
        .containsExactly("absent", "601", "602", "603");
    assertThat(mixers.stream().mapToLong(mixer -> mixer.required("step_ms").longValue()).sum())
        .isPositive()
        .isLessThanOrEqualTo(report.required("close_to_tally_ms").longValue());
  }

  /** Voter 0 is revoked, voter 1 casts with reissued codes, and voters 20 to 29 say no. */
  private void writeWorkload(String questionId, int closeTimeMs) throws IOException {
    Path workload = Files.createDirectories(directory.resolve("workload"));
    Files.writeString(
        workload.resolve("election.json"),
        """
        {"roll_size": %s, "revoting_allowed": true, "close_time_ms": %s,
         "questions": [{"id": "%s", "choices": ["yes", "no"]}]}
        """
            .formatted(VOTER_COUNT, closeTimeMs, questionId));
    Files.writeString(
        workload.resolve("votes.csv"),
        "time_ms,voter,action,%s\n0,0,revoke,\n0,1,reissue,\n".formatted(questionId)
            + IntStream.range(1, VOTER_COUNT)
                .mapToObj(
                    voter -> "%1$s,%1$s,cast,%2$s\n".formatted(voter, voter < 20 ? "yes" : "no"))
                .collect(Collectors.joining()));
  }
}
