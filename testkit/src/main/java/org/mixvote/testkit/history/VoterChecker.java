package org.mixvote.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.EventFile;

/** Compares what voters' clients sent and got back with the final log. */
final class VoterChecker {
  private record Cast(int row, int voter, List<Integer> answers) {}

  /** When the clients learned the outcome, or {@code Long.MAX_VALUE} if they never did. */
  long outcomeEpochTimeMs = Long.MAX_VALUE;

  private final ElectionModel election;
  private final LogChecker log;
  private final Violations violations;
  private final Map<Integer, Entry> ballotsByRow = new HashMap<>();
  private final Set<Integer> unresolvedRows = new TreeSet<>();
  private final Map<String, Cast> castsByBallotId = new HashMap<>();
  private final Map<String, Integer> logIndexesByBallotId = new HashMap<>();
  private long startEpochTimeMs;
  private boolean isCloseRequested;

  VoterChecker(ElectionModel election, LogChecker log, Violations violations) {
    this.election = election;
    this.log = log;
    this.violations = violations;
  }

  /**
   * Checks the history, and returns the answers of each voter's latest logged cast. A ballot of
   * {@code markingVoters} has none, which makes it invalid.
   */
  List<List<Integer>> checkHistory(Path file, Set<Integer> markingVoters) throws IOException {
    RollChangeChecker rollChanges = new RollChangeChecker(election, log, violations);
    if (Files.exists(file)) {
      EventFile.readEvents(
          file,
          event -> {
            checkEvent(event);
            rollChanges.checkEvent(event);
          });
    }
    rollChanges.checkCompleteness(outcomeEpochTimeMs != Long.MAX_VALUE);
    for (int row : unresolvedRows) {
      violations.require(outcomeEpochTimeMs == Long.MAX_VALUE, Check.CAST_UNRESOLVED, "row " + row);
    }
    Map<Integer, Cast> latestCasts = new HashMap<>();
    for (Entry ballot : election.listEntries(Entry.BALLOT)) {
      int voter = ballot.openBody().readInteger(4);
      Cast cast =
          markingVoters.contains(voter)
              ? new Cast(0, voter, List.of())
              : castsByBallotId.get(ballot.computeId());
      violations.require(cast != null, Check.BALLOT_NOT_SENT, ballot);
      if (cast != null
          && violations.require(
              latestCasts.getOrDefault(cast.voter(), cast).row() <= cast.row(),
              Check.BALLOT_ORDER,
              ballot)) {
        latestCasts.put(cast.voter(), cast);
      }
    }
    return latestCasts.values().stream().map(Cast::answers).toList();
  }

  private void checkEvent(JsonNode event) {
    int row = event.path("row").asInt();
    Entry ballot = ballotsByRow.get(row);
    String ballotId = ballot == null ? "" : ballot.computeId();
    String subject = "row " + row;
    switch (event.required("event").asText()) {
      case "start" -> recordStart(event);
      case "outcome_reached" ->
          outcomeEpochTimeMs = startEpochTimeMs + event.required("time_us").asLong() / 1000;
      case "close_requested" -> isCloseRequested = true;
      case "send" -> recordSend(row, event);
      case "saved" -> {
        unresolvedRows.remove(row);
        int index = log.checkReceipt(event.required("receipt").asText(), ballotId, subject);
        violations.require(
            logIndexesByBallotId.computeIfAbsent(ballotId, _ -> index) == index,
            Check.RETRY_NOT_IDEMPOTENT,
            subject);
      }
      case "refused" -> {
        unresolvedRows.remove(row);
        violations.require(
            !election.entriesById.containsKey(ballotId), Check.REFUSED_BALLOT_LOGGED, subject);
        String code = event.path("code").asText();
        violations.require(
            ballot != null
                && election.isRefusalJustified(ballot, code)
                && (isCloseRequested || election.cancelled || !code.equals("polls_closed")),
            Check.REFUSAL_UNJUSTIFIED,
            subject + " with code " + code);
        violations.require(
            ballot != null
                && RefusalStatements.isRefusalSigned(
                    election.archive, ballot, code, event.path("statements")),
            Check.REFUSAL_UNSIGNED,
            subject);
      }
      default -> {}
    }
  }

  private void recordStart(JsonNode event) {
    int formatVersion = event.required("format_version").asInt();
    if (formatVersion != 1) {
      throw new IllegalArgumentException(
          "the history's format_version is %s, expected 1".formatted(formatVersion));
    }
    startEpochTimeMs = event.required("epoch_time_ms").asLong();
  }

  private void recordSend(int row, JsonNode event) {
    Entry ballot = Entry.fromEvent(event);
    ballotsByRow.put(row, ballot);
    unresolvedRows.add(row);
    if (event.required("action").asText().equals("cast")) {
      List<Integer> answers = new ArrayList<>();
      event.required("answers").forEach(answer -> answers.add(answer.asInt()));
      castsByBallotId.put(
          ballot.computeId(), new Cast(row, event.required("voter").asInt(), answers));
    }
  }
}
