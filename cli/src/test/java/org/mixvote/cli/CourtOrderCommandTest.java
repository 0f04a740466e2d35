package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.OfficeElection.REPLICA_COUNT;
import static org.mixvote.election.testing.TestElection.OPENING_TIME;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;

/** Obeys each order of a court in one binding election. */
class CourtOrderCommandTest {
  private static final OffsetDateTime DELAYED_OPENING_TIME = OPENING_TIME.plusDays(7);

  @TempDir Path directory;

  @Test
  @Timeout(300)
  void auditAndCertificateStateADelayAnEmbargoAndACancellation() throws Exception {
    try (OfficeElection election = new OfficeElection(directory, 10)) {
      election.startReplicas(REPLICA_COUNT, OPENING_TIME.minusDays(1));
      election.startMixers();
      election.waitForPhase("awaiting_opening");
      election.stopNodes();

      delayOpeningDuringAnOutage(election);
      election.startReplicas(REPLICA_COUNT, DELAYED_OPENING_TIME);
      election.waitForPhase("voting");
      election
          .runBoardCommand("postpone propose --output ./late --opening-time 2030-06-10T06:00+02:00")
          .assertFailure(1, "polls have opened");
      election
          .runBoardCommand(
              "extend-embargo propose --output ./early --embargo-time 2030-06-09T19:00+02:00")
          .assertFailure(1, "after 2030-06-09T20:00+02:00");
      String embargo =
          election.signOrder("extend-embargo", "embargo", "--embargo-time 2030-06-12T12:00+02:00");
      assertThat(election.runBoardCommand(embargo).assertSuccess().output()).contains("in effect");
      String otherCancellation = election.signOrder("cancel", "other", "--reason Other");
      String cancellation =
          election.signOrder("cancel", "cancellation", "--reason <b>Order_7/30</b>");
      assertThat(election.runBoardCommand(cancellation).assertSuccess().output())
          .contains("in effect");

      election.waitForPhase("finished");
      election.runBoardCommand(otherCancellation).assertFailure(1, "outcome cancelled");
      election
          .runBoardCommand("cancel propose --output ./again --reason Again")
          .assertFailure(1, "the election has ended");
      assertOrdersAreReported(election);
    }
  }

  /** The board returns after the original opening time, and must not open the polls. */
  private void delayOpeningDuringAnOutage(OfficeElection election) throws Exception {
    String option = "--opening-time " + DELAYED_OPENING_TIME;
    election
        .runBoardCommand(
            "postpone propose --output ./short --closing-time 2030-06-09T19:00+02:00 " + option)
        .assertFailure(1, "cannot shorten");
    String submission = election.signOrder("postpone", "delay", option);
    election.startReplicas(2, OPENING_TIME.plusHours(1));
    election
        .runBoardCommand(submission + " --timeout 1")
        .assertFailure(1, "pending at 2 of 4", "before the new opening time");
    election.stopNodes();

    election.startReplicas(REPLICA_COUNT, OPENING_TIME.plusHours(2));
    election.waitForStatus(
        status -> status.boardTimeMs() > OPENING_TIME.toInstant().toEpochMilli());
    election.runBoardCommand(submission).assertSuccess();
    election.waitForPhase("awaiting_opening");
    election.stopNodes();

    election
        .runCommand(
            "registrar letters --url https://vote.example.org --postponement ./delay.receipt --output-directory ./letters"
                + OfficeElection.formatRegistrarOptions(0))
        .assertSuccess();
    assertThat(Directories.listFiles(directory.resolve("letters")).getFirst())
        .content(UTF_8)
        .contains("9 June 2030, 06:00", "9 June 2030, 20:00")
        .doesNotContain("2 June 2030");
  }

  private void assertOrdersAreReported(OfficeElection election) throws Exception {
    assertThat(election.exportCertificate())
        .contains(
            "the vote was cancelled on Sunday, 9 June 2030",
            "&lt;b&gt;Order_7/30&lt;/b&gt;",
            "Embargo on decryption imposed on",
            "Sunday, 9 June 2030, 06:00 (UTC+02:00) to Sunday, 9 June 2030, 20:00")
        .doesNotContain("too few");
    assertThat(directory.resolve("result/result.csv")).doesNotExist();
    String audit = "audit %s --result ./result/result.json".formatted(election.getReplicaUrl());
    assertThat(election.runCommand(audit).assertSuccess().output())
        .contains("Rescheduled at", "Embargo imposed at", "CANCELLED at");
    JsonNode report = election.runCommand(audit + " --json").assertSuccess().parseJson();
    assertThat(report.get("outcome").asText()).isEqualTo("cancelled");
    assertThat(report.get("tally")).isEmpty();
    assertThat(report.at("/facts/cancellation/reason").asText()).isEqualTo("<b>Order_7/30</b>");
  }
}
