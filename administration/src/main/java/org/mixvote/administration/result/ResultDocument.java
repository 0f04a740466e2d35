package org.mixvote.administration.result;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.audit.AuditedElection;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.time.Schedule;

/**
 * The JSON structure of an exported result, from which the other formats are made. It depends only
 * on the log up to the outcome, so every later archive yields the same document.
 *
 * @param outcome unless it is {@code certified}, the questions have no counts
 * @param openedTime absent if polls never opened
 * @param voterCount the credentials that have a ballot
 * @param countedBallotCount includes the invalid ballots, but not the replaced ones
 */
record ResultDocument(
    int formatVersion,
    Hash electionId,
    LocalizedText title,
    boolean rehearsal,
    Outcome outcome,
    @Nullable OffsetDateTime openedTime,
    OffsetDateTime closedTime,
    int rescheduleCount,
    int rollSize,
    int minimumBallotCount,
    long voterCount,
    long countedBallotCount,
    long invalidBallotCount,
    long replacedBallotCount,
    List<QuestionResult> questions,
    int shuffleCount,
    List<String> misconduct,
    ElectionFacts facts) {
  static final int FORMAT_VERSION = 2;

  record QuestionResult(
      String id, LocalizedText text, List<ChoiceResult> choices, @Nullable Long blankCount) {}

  record ChoiceResult(String id, LocalizedText text, @Nullable Long count) {}

  static ResultDocument from(AuditedElection election) {
    Manifest manifest = election.manifest();
    ElectionSnapshot snapshot = election.outcomeSnapshot();
    Schedule schedule = snapshot.schedule();
    Optional<Tally> tally = election.outcomeTranscript().tally();
    return new ResultDocument(
        FORMAT_VERSION,
        manifest.getElectionId(),
        manifest.getTitle(),
        manifest.isRehearsal(),
        snapshot.getOutcome().orElseThrow(),
        schedule.hasOpened()
            ? Instant.ofEpochMilli(schedule.openedTimeMs().orElseThrow())
                .atOffset(manifest.getOpeningTime().getOffset())
            : null,
        Instant.ofEpochMilli(schedule.closedTimeMs().orElseThrow())
            .atOffset(manifest.getClosingTime().getOffset()),
        schedule.rescheduleCount(),
        manifest.getRollSize(),
        manifest.getMinimumBallotCount(),
        snapshot.turnout().voterCount(),
        tally.map(Tally::countedBallotCount).orElse(0L),
        tally.map(Tally::invalidBallotCount).orElse(0L),
        snapshot.turnout().ballotCount() - snapshot.turnout().voterCount(),
        IntStream.range(0, manifest.getQuestions().size())
            .mapToObj(
                index ->
                    describeQuestion(
                        manifest.getQuestions().get(index),
                        tally.map(totals -> totals.questions().get(index))))
            .toList(),
        election.outcomeTranscript().acceptedShuffles().size(),
        election.outcomeTranscript().misconduct().stream()
            .map(
                finding ->
                    "%s (%s): %s"
                        .formatted(
                            finding.trustee(),
                            manifest.getIdentity(finding.trustee()).name(),
                            finding.message()))
            .toList(),
        election.facts());
  }

  /** Returns the size of the roll without the revoked indexes. */
  int countEligibleVoters() {
    ElectionFacts.Revocations revocations = facts.revocations();
    return revocations == null ? rollSize : revocations.eligibleVoterCount();
  }

  /** The counts of one question's rows add up to {@code countedBallotCount}. */
  String formatCsv(SpreadsheetCsv csv) {
    Language language = Language.listOffered(title).getFirst();
    List<String> header =
        new ArrayList<>(
            List.of(
                "question_id",
                "question",
                "kind",
                "choice_id",
                "choice",
                "count",
                "roll_size",
                "rehearsal",
                "election_id"));
    List<Object> electionCells = new ArrayList<>(List.of(rollSize, rehearsal, electionId));
    if (facts.revocations() != null) {
      header.add("eligible_voter_count");
      electionCells.add(countEligibleVoters());
    }
    StringBuilder text = new StringBuilder(csv.formatHeader(header));
    for (QuestionResult question : questions) {
      List<List<Object>> totals = new ArrayList<>();
      question
          .choices()
          .forEach(
              choice ->
                  totals.add(
                      List.of(
                          "choice",
                          choice.id(),
                          language.selectTranslation(choice.text()),
                          requireNonNull(choice.count()))));
      totals.add(List.of("blank", "", "", requireNonNull(question.blankCount())));
      totals.add(List.of("invalid", "", "", invalidBallotCount));
      for (List<Object> total : totals) {
        List<Object> cells =
            new ArrayList<>(List.of(question.id(), language.selectTranslation(question.text())));
        cells.addAll(total);
        cells.addAll(electionCells);
        text.append(csv.formatRow(cells));
      }
    }
    return text.toString();
  }

  private static QuestionResult describeQuestion(
      Question question, Optional<QuestionTally> totals) {
    List<ChoiceResult> choices = new ArrayList<>();
    for (Choice choice : question.choices()) {
      choices.add(
          new ChoiceResult(
              choice.id(),
              choice.text(),
              totals.map(counts -> counts.choiceCounts().get(choices.size())).orElse(null)));
    }
    return new QuestionResult(
        question.id(),
        question.text(),
        choices,
        totals.map(QuestionTally::blankCount).orElse(null));
  }
}
