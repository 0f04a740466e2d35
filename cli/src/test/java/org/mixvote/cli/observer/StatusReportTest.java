package org.mixvote.cli.observer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.testing.TestElection;

class StatusReportTest {
  private static final Manifest MANIFEST = new TestElection(4, 3, 10).getManifest();
  private static final String REPLICA = "replica 2 (" + MANIFEST.getReplicas().get(2).name() + ")";
  private static final String STATUS =
      """
      {"format_version": 1, "election_id": "", "phase": "mixing", "board_time_ms": 90000,
       "open_time_ms": 1000, "close_time_ms": 2000, "scheduled_open_time_ms": 1000,
       "reschedule_count": 0, "cascade": [],
       "replica": {"index": 0, "availability": "ready", "log_size": 9, "leader_index": 0,
                   "connected_peer_indexes": [1, 3], "counters": {}},
       "turnout": {"roll_size": 10, "voter_count": 7, "ballot_count": 8, "history": []},
       "trustees": [{"node": {"role": "mixer", "index": 0}, "ceremony": "confirmed",
                     "commitment": "accepted", "cascade": "excluded", "decrypted": false}],
       "waiting": {"nodes": [{"role": "mixer", "index": 1}, {"role": "mixer", "index": 99}],
                   "since_time_ms": 5000, "next_step": "mixer 1 shuffles"},
       "health": {"release": "1.0", "nodes": [NODES],
                  "margins": [{"threshold": "decryption", "role": "mixer", "available_count": COUNT,
                               "required_count": 27, "member_count": 40}]}}
      """;

  @Test
  void namesAwaitedUnreachableAndExcludedOperators() {
    assertThat(formatStatus(buildStatus(40, describeReplica("unreachable", ""))).lines())
        .contains(
            "Awaited: mixer 1 (" + MANIFEST.getMixers().get(1).name() + ")",
            "Since: 1970-01-01T00:00:05Z (0 h 1 min 35 s ago)",
            "Next: mixer 1 shuffles",
            "Unreachable: " + REPLICA + " since 1970-01-01T00:01:00Z (0 h 0 min 40 s ago)",
            "Excluded: mixer 0 (" + MANIFEST.getMixers().get(0).name() + ")")
        .noneMatch(line -> line.startsWith("Stalled"));
  }

  @Test
  void blamesAStallOnConnectionsOnlyIfTooFewAreConnected() {
    String status =
        buildStatus(40, describeReplica("not_ready", "")).replace("\"ready", "\"no_recent_tick");
    assertThat(formatStatus(status.replace("[1, 3]", "[1]")))
        .containsPattern("Stalled: .*needs 3 connected replicas.*0 min 10 s ago")
        .contains("No consensus link: " + REPLICA);
    assertThat(formatStatus(status.replace("[1, 3]", "[1, 2, 3]")))
        .contains("needs 3 replicas that can vote", "Cannot vote: " + REPLICA, "Ready: no")
        .doesNotContain("needs 3 connected");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "alarm": "log.fork",   | ALARM: %s reports log.fork | no: replica 2 reports an alarm
      "release": "0.9",      | Other release: %s runs 0.9 | no: replica 2 runs another release
      "duplicate_key": true, | Runs twice: %s             | no: the key of replica 2 runs twice
      """)
  void problemOfOneNodeIsShownAndEndsReadiness(
      String member, String expectedRow, String expectedReadiness) {
    assertThat(formatStatus(buildStatus(40, describeReplica("ready", member))).lines())
        .contains(expectedRow.formatted(REPLICA), "Ready: " + expectedReadiness);
  }

  @ParameterizedTest
  @CsvSource({
    "28, 1 spare, yes",
    "27, 0 spare, no: no spare mixers for decryption",
    "0, 27 MISSING, no: too few mixers for decryption"
  })
  void readinessNeedsASpareMember(
      int availableCount, String expectedMargin, String expectedReadiness) {
    assertThat(formatStatus(buildStatus(availableCount, "")).lines())
        .contains(
            "Margins: decryption has %s of 40 mixers and needs 27: %s"
                .formatted(availableCount, expectedMargin),
            "Ready: " + expectedReadiness);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "blocked": false, "result_time_ms": 300000 | Result: expected at about 1970-01-01T00:05:00Z,
      "blocked": false                           | Result: no forecast while the source is stalled,
      "blocked": true                            | Result: the count cannot finish until
      """)
  void showsTheForecastAsTheSourcesClaim(String members, String expectedText) {
    String forecast =
        """
        "forecast": {%s, "step_count": 1, "deadlines": [
           {"node": {"role": "mixer", "index": 1}, "time_ms": 120000},
           {"node": {"role": "mixer", "index": 99}, "time_ms": 1}]}, "health":
        """
            .formatted(members);
    assertThat(formatStatus(buildStatus(40, "").replace("\"health\":", forecast)))
        .contains("Awaited until: 1970-01-01T00:02:00Z at the latest: mixer 1 (", expectedText)
        .contains("according to replica 0");
  }

  @Test
  void outdatedDocumentOfAReadyReplicaIsNotReady() {
    assertThat(formatStatus(buildStatus(40, "").replace("90000", "10000")))
        .contains("Ready: no: the newest tick is 90 s old");
  }

  @Test
  void boardTimeInTheFutureIsNotReady() {
    assertThat(formatStatus(buildStatus(40, "").replace("90000", "3700000")))
        .contains("Ready: no: the newest tick is 3600 s in the future");
    assertThat(formatStatus(buildStatus(40, "").replace("90000", "105000"))).contains("Ready: yes");
  }

  private static String buildStatus(int availableCount, String nodes) {
    return STATUS.replace("NODES", nodes).replace("COUNT", String.valueOf(availableCount));
  }

  private static String describeReplica(String state, String members) {
    return """
        {"node": {"role": "replica", "index": 2}, "state": "%s", "since_time_ms": 60000, %s
         "missed_ceremony": false, "voting": false}
        """
        .formatted(state, members);
  }

  private static String formatStatus(String json) {
    return new StatusReport(MANIFEST, ElectionStatus.fromJson(json.getBytes(UTF_8)))
        .toText(Instant.ofEpochSecond(100))
        .replaceAll(" +", " ");
  }
}
