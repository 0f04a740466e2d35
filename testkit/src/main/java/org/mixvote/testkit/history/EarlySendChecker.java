package org.mixvote.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.testkit.history.CascadeModel.Turn;
import org.mixvote.testkit.history.format.EventFile;
import org.mixvote.testkit.history.format.Trustee;

/** Checks that a mixer sends ahead of its lease only as the next one, after its input's proof. */
final class EarlySendChecker {
  private final Path dataDirectory;
  private final CascadeModel cascade;
  private final Violations violations;
  private final Map<String, Path> inputFilesByHash = new HashMap<>();

  EarlySendChecker(Path dataDirectory, CascadeModel cascade, Violations violations) {
    this.dataDirectory = dataDirectory;
    this.cascade = cascade;
    this.violations = violations;
  }

  /** Returns whether {@code sender} was allowed to send the blob of {@code event}. */
  boolean checkSend(Trustee sender, JsonNode event) {
    String inputHash = event.required("input_hash").asText();
    long timeMs = event.required("epoch_time_ms").asLong();
    String subject = sender + " with input " + inputHash;
    List<Turn> turns = listPrecedingTurns(sender, event.required("log_size").asInt());
    return violations.require(!turns.isEmpty(), Check.SHUFFLE_SENT_OUT_OF_TURN, subject)
        && violations.require(
            turns.stream().anyMatch(turn -> hasPublishedProof(turn, inputHash, timeMs)),
            Check.SHUFFLE_SENT_BEFORE_PROOF,
            subject);
  }

  /** Returns the recorded copy of an input of a checked send, which the log may never name. */
  Optional<Path> findInputFile(String inputHash) {
    return Optional.ofNullable(inputFilesByHash.get(inputHash));
  }

  /** The next lease can be granted between a mixer's decision to send and its record. */
  private List<Turn> listPrecedingTurns(Trustee sender, int logSize) {
    Collection<Turn> turns = cascade.turnsByLogSize.headMap(logSize, true).values();
    int leaseCount = turns.stream().mapToInt(Turn::leaseCount).max().orElse(0);
    return turns.stream()
        .filter(turn -> turn.leaseCount() >= leaseCount - 1)
        .filter(turn -> turn.nextMixer().equals(Optional.of(sender)))
        .distinct()
        .toList();
  }

  private boolean hasPublishedProof(Turn turn, String inputHash, long timeMs) {
    if (turn.holder().isEmpty()) {
      return turn.newestListHash().equals(inputHash);
    }
    Path directory = dataDirectory.resolve(turn.holder().get().toString());
    // A cheater's blobs have no reliable purpose, so its reply is known by its record size.
    List<JsonNode> sends =
        listBlobSends(directory, timeMs).stream()
            .dropWhile(send -> !send.required("blob_id").asText().equals(inputHash))
            .toList();
    if (sends.stream().map(send -> send.required("record_size")).distinct().count() < 2) {
      return false;
    }
    inputFilesByHash.put(inputHash, directory.resolve("sent").resolve(inputHash));
    return true;
  }

  private static List<JsonNode> listBlobSends(Path directory, long endTimeMs) {
    Path file = directory.resolve("sent.jsonl");
    List<JsonNode> events = new ArrayList<>();
    try {
      if (Files.exists(file)) {
        EventFile.readEvents(file, events::add);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return events.stream()
        .filter(event -> event.has("blob_id"))
        .filter(event -> event.required("epoch_time_ms").asLong() <= endTimeMs)
        .toList();
  }
}
