package org.mixvote.rehearsal.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * The content of a workload's {@code election.json}. Times count from the opening of polls.
 *
 * @param scheduledClose whether the board closes at {@code closeTimeMs}, whatever is pending
 */
public record WorkloadElection(
    int rollSize,
    boolean revotingAllowed,
    int closeTimeMs,
    boolean scheduledClose,
    long revoteIntervalMs,
    List<WorkloadQuestion> questions) {

  /** A question and the names of its choices. */
  public record WorkloadQuestion(String id, List<String> choices) {
    public WorkloadQuestion {
      choices = List.copyOf(choices);
    }
  }

  public WorkloadElection {
    questions = List.copyOf(questions);
  }

  /** Returns the header of {@code votes.csv}. */
  List<String> listColumnNames() {
    return Stream.concat(
            Workload.FIXED_COLUMN_NAMES.stream(), questions.stream().map(WorkloadQuestion::id))
        .toList();
  }
}
