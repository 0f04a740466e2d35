package org.mixvote.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.mixvote.testkit.history.format.Entry;

/** Compares the reissues and revocations that registrars sent, and the answers, with the log. */
final class RollChangeChecker {
  private final ElectionModel election;
  private final LogChecker log;
  private final Violations violations;
  private final Map<Integer, Entry> changesByRow = new HashMap<>();
  private final Set<String> sentIds = new HashSet<>();
  private final Set<Integer> unresolvedRows = new TreeSet<>();

  RollChangeChecker(ElectionModel election, LogChecker log, Violations violations) {
    this.election = election;
    this.log = log;
    this.violations = violations;
  }

  /** Ignores the events of other rows. */
  void checkEvent(JsonNode event) {
    int row = event.path("row").asInt();
    String subject = "row " + row;
    switch (event.required("event").asText()) {
      case "change_send" -> {
        Entry change = Entry.fromEvent(event);
        changesByRow.put(row, change);
        sentIds.add(change.computeId());
        unresolvedRows.add(row);
      }
      case "change_saved" -> {
        String receipt = event.required("receipt").asText();
        var _ = log.checkReceipt(receipt, resolveRow(row).computeId(), subject);
      }
      case "change_refused" -> {
        Entry change = resolveRow(row);
        JsonNode codes = event.required("codes");
        violations.require(
            !election.entriesById.containsKey(change.computeId()),
            Check.REFUSED_ROLL_CHANGE_LOGGED,
            subject);
        // Only one of the f + 1 replicas is certainly honest.
        violations.require(
            codes
                .valueStream()
                .anyMatch(code -> election.isRefusalJustified(change, code.asText())),
            Check.REFUSAL_UNJUSTIFIED,
            subject + " with codes " + codes);
      }
      default -> {}
    }
  }

  /** Runs after the last event. */
  void checkCompleteness(boolean hasOutcome) {
    for (int row : unresolvedRows) {
      violations.require(!hasOutcome, Check.CAST_UNRESOLVED, "row " + row);
    }
    for (int type : List.of(Entry.REISSUE, Entry.REVOCATION)) {
      for (Entry change : election.listEntries(type)) {
        violations.require(
            sentIds.contains(change.computeId()), Check.ROLL_CHANGE_NOT_SENT, change);
      }
    }
  }

  private Entry resolveRow(int row) {
    Entry change = changesByRow.get(row);
    if (change == null) {
      throw new IllegalArgumentException("row " + row + " has an answer, but no change_send event");
    }
    unresolvedRows.remove(row);
    return change;
  }
}
