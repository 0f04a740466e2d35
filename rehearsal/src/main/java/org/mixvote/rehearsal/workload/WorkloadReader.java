package org.mixvote.rehearsal.workload;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.administration.input.Document;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Roll;
import org.mixvote.rehearsal.workload.WorkloadElection.WorkloadQuestion;

/** Reads a workload directory. An error names the file, the line or key, and the cause. */
public final class WorkloadReader {
  private static final long MAXIMUM_VOTES_BYTE_COUNT = 32L << 30;

  private static final int TIME_COLUMN = 0;
  private static final int VOTER_COLUMN = 1;
  private static final int ACTION_COLUMN = 2;

  private final WorkloadElection election;
  private final List<List<String>> normalizedChoices;
  private final Workload.Builder builder;

  private WorkloadReader(WorkloadElection election) {
    this.election = election;
    builder = new Workload.Builder(election.questions().size());
    normalizedChoices =
        election.questions().stream()
            .map(question -> question.choices().stream().map(CsvTable::normalizeValue).toList())
            .toList();
  }

  public static Workload readWorkload(Path directory) throws IOException {
    WorkloadElection election =
        Document.parseFile(
            directory.resolve(Workload.ELECTION_FILE_NAME),
            new JsonMapper(),
            WorkloadReader::parseElection);
    WorkloadReader rows = new WorkloadReader(election);
    return TextFiles.parseFile(
        directory.resolve(Workload.VOTES_FILE_NAME),
        MAXIMUM_VOTES_BYTE_COUNT,
        reader -> {
          CsvTable.readRows(reader, election.listColumnNames(), rows::addRow);
          return rows.builder.build(election);
        });
  }

  private static WorkloadElection parseElection(Document root) {
    Set<String> columnNames = new HashSet<>(Workload.FIXED_COLUMN_NAMES);
    List<WorkloadQuestion> questions = new ArrayList<>();
    for (Document question :
        root.getField("questions").toList(1, AnswerCodec.MAXIMUM_QUESTION_COUNT)) {
      Document id = question.getField("id");
      if (!columnNames.add(CsvTable.normalizeColumnName(id.toText()))) {
        throw id.createError("an id that differs from every other column of votes.csv");
      }
      questions.add(new WorkloadQuestion(id.toText(), parseChoices(question.getField("choices"))));
    }
    return new WorkloadElection(
        root.getField("roll_size").toInteger(1, Roll.MAXIMUM_SIZE),
        root.getField("revoting_allowed").toBoolean(),
        root.getField("close_time_ms").toInteger(0, Integer.MAX_VALUE),
        root.findField("scheduled_close").map(Document::toBoolean).orElse(false),
        root.findField("revote_interval_ms")
            .map(interval -> (long) interval.toInteger(0, Integer.MAX_VALUE))
            .orElse(ManifestBuilder.DEFAULT_REVOTE_INTERVAL_MS),
        questions);
  }

  private static List<String> parseChoices(Document list) {
    List<Document> choices = list.toList(1, AnswerCodec.MAXIMUM_CHOICE_COUNT);
    Set<String> distinctChoices = new HashSet<>();
    for (Document choice : choices) {
      if (!distinctChoices.add(CsvTable.normalizeValue(choice.toText()))) {
        throw choice.createError("a choice that differs from the others in more than letter case");
      }
    }
    return choices.stream().map(Document::toText).toList();
  }

  private void addRow(CsvTable.Row row) {
    if (builder.getRowCount() == Workload.MAXIMUM_ROW_COUNT) {
      throw new MalformedDataException(
          "line %s: exceeds the limit of %s rows"
              .formatted(row.lineNumber(), Workload.MAXIMUM_ROW_COUNT));
    }
    int timeMs = row.parseInteger(TIME_COLUMN, Integer.MAX_VALUE);
    int voter = row.parseInteger(VOTER_COLUMN, election.rollSize() - 1);
    Action action = parseAction(row);
    if (action.isResend() && !builder.hasCast(voter)) {
      throw row.createCellError(
          ACTION_COLUMN, "cast, because voter " + voter + " has no earlier ballot to resend");
    }
    builder.addRow(timeMs, voter, action, parseAnswers(row));
  }

  private static Action parseAction(CsvTable.Row row) {
    for (Action action : Action.values()) {
      if (action.getLabel().equalsIgnoreCase(row.cells().get(ACTION_COLUMN))) {
        return action;
      }
    }
    throw row.createCellError(ACTION_COLUMN, "cast, retry, replay, revoke or reissue");
  }

  private byte[] parseAnswers(CsvTable.Row row) {
    byte[] answers = new byte[normalizedChoices.size()];
    for (int questionIndex = 0; questionIndex < answers.length; questionIndex++) {
      int columnIndex = Workload.FIXED_COLUMN_NAMES.size() + questionIndex;
      String cell = CsvTable.normalizeValue(row.cells().get(columnIndex));
      int choiceIndex = normalizedChoices.get(questionIndex).indexOf(cell);
      if (choiceIndex < 0 && !cell.isEmpty()) {
        throw row.createCellError(
            columnIndex,
            "an empty cell or one of " + election.questions().get(questionIndex).choices());
      }
      answers[questionIndex] = (byte) (choiceIndex + 1);
    }
    return answers;
  }
}
