package org.mixvote.testkit.history;

import static java.util.Map.entry;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.EventFile;

/** Alters the record of a run in {@code directory}. */
record RunEditor(Path directory) {
  static final String SENDS = "mixer-1/sent.jsonl";

  List<String> listFailedChecks() {
    return HistoryChecker.findViolations(directory).stream().map(Violation::check).toList();
  }

  static void flipLastBitOfBody(Entry entry) {
    entry.bytes()[entry.bytes().length - Entry.TRAILER_SIZE - 1] ^= 1;
  }

  void editLog(Consumer<List<Entry>> editor) throws IOException {
    Archive archive = new Archive(directory.resolve("archive"));
    editor.accept(archive.entries);
    int size = archive.entries.size();
    for (int start = 0; start < size; start += 256) {
      List<Entry> bundle = archive.entries.subList(start, Math.min(size, start + 256));
      Path file = archive.getBundleFile(start, bundle.size());
      Files.createDirectories(file.getParent());
      try (var output = new DataOutputStream(Files.newOutputStream(file))) {
        for (Entry entry : bundle) {
          output.writeShort(entry.bytes().length);
          output.write(entry.bytes());
        }
      }
    }
    Files.writeString(
        directory.resolve("archive/checkpoint"),
        archive.checkpointNote.replaceFirst("\n\\d+\n", "\n" + size + "\n"));
  }

  /** Records that mixer 1 sent an edited copy of its first upload with {@code purpose}. */
  void appendSend(String purpose, Consumer<ObjectNode> editor) throws IOException {
    List<ObjectNode> events = readEvents(SENDS);
    ObjectNode copy =
        events.stream()
            .filter(event -> event.path("purpose").asText().equals(purpose))
            .filter(event -> event.required("kind").asText().equals("blob"))
            .findFirst()
            .orElseThrow();
    editor.accept(copy);
    Files.writeString(directory.resolve(SENDS), copy + "\n", StandardOpenOption.APPEND);
  }

  void editRow(String name, int row, Consumer<ObjectNode> editor) throws IOException {
    editEvents(
        "history.jsonl",
        event -> {
          if (event.path("event").asText().equals(name) && event.path("row").asInt() == row) {
            editor.accept(event);
          }
        });
  }

  void editEvents(String fileName, Consumer<ObjectNode> editor) throws IOException {
    List<ObjectNode> events = readEvents(fileName);
    events.forEach(editor);
    Files.write(directory.resolve(fileName), events.stream().map(ObjectNode::toString).toList());
  }

  private List<ObjectNode> readEvents(String fileName) throws IOException {
    List<ObjectNode> events = new ArrayList<>();
    EventFile.readEvents(directory.resolve(fileName), event -> events.add((ObjectNode) event));
    return events;
  }
}
