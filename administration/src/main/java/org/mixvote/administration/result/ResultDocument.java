package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.audit.AuditedElection;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.time.Schedule;

/**
 * The JSON structure of an exported result, from which the other formats are made.
 *
 * @param countedBallotCount includes the invalid ballots, but not the replaced ones
 * @param checkpoint the signed note of the log that was audited
 */
record ResultDocument(
    int formatVersion,
    Hash electionId,
    LocalizedText title,
    boolean rehearsal,
    OffsetDateTime openedTime,
    OffsetDateTime closedTime,
    int rescheduleCount,
    int rollSize,
    long countedBallotCount,
    long invalidBallotCount,
    long replacedBallotCount,
    List<QuestionResult> questions,
    int shuffleCount,
    List<String> misconduct,
    List<String> checkpointSigners,
    String checkpoint) {
  private static final int FORMAT_VERSION = 1;

  record QuestionResult(
      String id, LocalizedText text, List<ChoiceResult> choices, long blankCount) {}

  record ChoiceResult(String id, LocalizedText text, long count) {}

  static ResultDocument from(AuditedElection election, Tally tally) {
    Manifest manifest = election.manifest();
    ElectionSnapshot snapshot = election.state().getSnapshot();
    Schedule schedule = snapshot.schedule();
    return new ResultDocument(
        FORMAT_VERSION,
        manifest.getElectionId(),
        manifest.getTitle(),
        manifest.isRehearsal(),
        Instant.ofEpochMilli(schedule.openedTimeMs().orElseThrow())
            .atOffset(manifest.getOpeningTime().getOffset()),
        Instant.ofEpochMilli(schedule.closedTimeMs().orElseThrow())
            .atOffset(manifest.getClosingTime().getOffset()),
        schedule.rescheduleCount(),
        manifest.getRollSize(),
        tally.countedBallotCount(),
        tally.invalidBallotCount(),
        snapshot.turnout().ballotCount() - snapshot.turnout().voterCount(),
        IntStream.range(0, tally.questions().size())
            .mapToObj(
                index ->
                    describeQuestion(
                        manifest.getQuestions().get(index), tally.questions().get(index)))
            .toList(),
        election.transcript().acceptedShuffles().size(),
        election.transcript().misconduct().stream()
            .map(
                finding ->
                    "%s (%s): %s"
                        .formatted(
                            finding.trustee(),
                            manifest.getIdentity(finding.trustee()).name(),
                            finding.message()))
            .toList(),
        election.checkpoint().signatures().stream()
            .map(signature -> manifest.getReplicas().get(signature.replicaIndex()).name())
            .toList(),
        new String(election.checkpoint().toNote(manifest.getLogIdentity()), UTF_8));
  }

  /** The counts of one question's rows add up to {@code countedBallotCount}. */
  String formatCsv(SpreadsheetCsv csv) {
    Language language = Language.listOffered(title).getFirst();
    StringBuilder text =
        new StringBuilder(
            csv.formatHeader(
                List.of(
                    "question_id",
                    "question",
                    "kind",
                    "choice_id",
                    "choice",
                    "count",
                    "roll_size",
                    "rehearsal",
                    "election_id")));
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
                          choice.count())));
      totals.add(List.of("blank", "", "", question.blankCount()));
      totals.add(List.of("invalid", "", "", invalidBallotCount));
      for (List<Object> total : totals) {
        List<Object> cells =
            new ArrayList<>(List.of(question.id(), language.selectTranslation(question.text())));
        cells.addAll(total);
        cells.addAll(List.of(rollSize, rehearsal, electionId));
        text.append(csv.formatRow(cells));
      }
    }
    return text.toString();
  }

  private static QuestionResult describeQuestion(Question question, QuestionTally totals) {
    List<ChoiceResult> choices = new ArrayList<>();
    for (Choice choice : question.choices()) {
      choices.add(
          new ChoiceResult(choice.id(), choice.text(), totals.choiceCounts().get(choices.size())));
    }
    return new QuestionResult(question.id(), question.text(), choices, totals.blankCount());
  }
}
