package org.mixvote.rehearsal.workload;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Writes the workload directory that {@link WorkloadReader} reads. */
public final class WorkloadWriter {
  private WorkloadWriter() {}

  public static void writeWorkload(Workload workload, Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve(Workload.ELECTION_FILE_NAME), formatElection(workload.getElection()));
    try (CSVPrinter printer =
        new CSVPrinter(
            Files.newBufferedWriter(directory.resolve(Workload.VOTES_FILE_NAME)),
            CSVFormat.RFC4180.builder().setRecordSeparator('\n').get())) {
      printer.printRecord(workload.getElection().listColumnNames());
      for (int rowIndex = 0; rowIndex < workload.getRowCount(); rowIndex++) {
        printRow(printer, workload, rowIndex);
      }
    }
  }

  private static String formatElection(WorkloadElection election) {
    JsonMapper mapper = new JsonMapper();
    ObjectNode root =
        mapper
            .createObjectNode()
            .put("roll_size", election.rollSize())
            .put("revoting_allowed", election.revotingAllowed())
            .put("close_time_ms", election.closeTimeMs())
            .put("scheduled_close", election.scheduledClose())
            .put("revote_interval_ms", election.revoteIntervalMs());
    root.set("questions", mapper.valueToTree(election.questions()));
    return root.toPrettyString() + "\n";
  }

  private static void printRow(CSVPrinter printer, Workload workload, int rowIndex)
      throws IOException {
    printer.print(workload.getTimeMs(rowIndex));
    printer.print(workload.getVoter(rowIndex));
    printer.print(workload.getAction(rowIndex).getLabel());
    List<Integer> answers = workload.getAnswers(rowIndex);
    for (int questionIndex = 0; questionIndex < answers.size(); questionIndex++) {
      List<String> choices = workload.getElection().questions().get(questionIndex).choices();
      int answer = answers.get(questionIndex);
      printer.print(answer == 0 ? "" : choices.get(answer - 1));
    }
    printer.println();
  }
}
