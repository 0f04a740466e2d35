package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.ProgressListener;

/** The result of importing a list. An envelope's lines are joined with slashes. */
record ImportedList(ImportSummary summary, List<String> ids, List<String> envelopes) {
  /** Selects the rows whose Status is Active, if the list has that column. */
  static ImportedList importText(Path parentDirectory, String text) throws IOException {
    return importText(parentDirectory, text, /* allowsShortRows= */ false);
  }

  static ImportedList importText(Path parentDirectory, String text, boolean allowsShortRows)
      throws IOException {
    return importText(
        parentDirectory,
        text,
        text.contains("Status") ? Map.of("Status", List.of("Active")) : Map.of(),
        allowsShortRows);
  }

  static ImportedList importText(
      Path parentDirectory, String text, Map<String, List<String>> filters) throws IOException {
    return importText(parentDirectory, text, filters, /* allowsShortRows= */ false);
  }

  private static ImportedList importText(
      Path parentDirectory, String text, Map<String, List<String>> filters, boolean allowsShortRows)
      throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "import");
    ImportSummary summary =
        new VoterList(
                Files.writeString(directory.resolve("list"), text),
                new ListOptions(
                    Map.of(), filters, List.of(), UTF_8, true, allowsShortRows, Optional.empty()),
                ProgressListener.NONE)
            .importRows(
                AssignmentKey.generate(),
                Optional.empty(),
                directory.resolve("report"),
                directory.resolve("store"));
    List<Voter> voters = new ArrayList<>();
    new VoterStore(directory.resolve("store"), summary.acceptedCount())
        .readVoters(_ -> true, entry -> voters.add(entry.voter()));
    return new ImportedList(
        summary,
        voters.stream().map(Voter::id).sorted().toList(),
        voters.stream()
            .map(voter -> String.join("/", voter.listEnvelopeLines()))
            .sorted()
            .toList());
  }

  List<String> getFindings() {
    return summary.firstFindings();
  }
}
