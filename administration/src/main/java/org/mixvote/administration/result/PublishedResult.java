package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditedElection;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** The {@code result.json} that officials published, for comparison with an audited board. */
public final class PublishedResult {
  private static final String CHECK_NAME = "published";
  private static final String VERSION_KEY = "format_version";

  /** Version 1 also has a checkpoint, and misconduct in an earlier wording. */
  private static final List<String> VERSION_1_KEYS =
      List.of(
          "election_id",
          "title",
          "rehearsal",
          "opened_time",
          "closed_time",
          "reschedule_count",
          "roll_size",
          "counted_ballot_count",
          "invalid_ballot_count",
          "replaced_ballot_count",
          "questions",
          "shuffle_count");

  private final Path file;
  private final ObjectNode document;

  private PublishedResult(Path file, byte[] bytes) {
    this.file = file;
    document = Json.decode(bytes, ObjectNode.class);
    Constraints.requireRange(
        VERSION_KEY, document.path(VERSION_KEY).intValue(), 1, ResultDocument.FORMAT_VERSION);
  }

  public static PublishedResult readFile(Path file) throws IOException {
    return DocumentFiles.readDocument(
        file, "an exported result.json", bytes -> new PublishedResult(file, bytes));
  }

  /** Compares this file with the export of {@code election}, which was read from {@code source}. */
  public AuditCheck compareWithBoard(AuditedElection election, BoardReader source) {
    ObjectNode published = document.deepCopy();
    ObjectNode audited = Json.decode(Json.encode(ResultDocument.from(election)), ObjectNode.class);
    try {
      if (document.path(VERSION_KEY).intValue() == 1) {
        LogIdentity identity = election.manifest().getLogIdentity();
        CertifiedCheckpoint checkpoint =
            CertifiedCheckpoint.parseNote(
                identity, document.path("checkpoint").asText().getBytes(UTF_8));
        checkpoint.verify(identity);
        TiledLog.open(source, election.checkpoint()).requirePrefix(checkpoint);
        published.retain(VERSION_1_KEYS);
        audited.retain(VERSION_1_KEYS);
      }
      List<String> differences = listDifferences("$", published, audited);
      if (!differences.isEmpty()) {
        throw new VerificationException(
            "result.published", "in %s, %s".formatted(file, String.join("; ", differences)));
      }
      return AuditCheck.ofSuccess(CHECK_NAME, file + " agrees with the board");
    } catch (MalformedDataException failure) {
      return AuditCheck.ofFailure(
          CHECK_NAME,
          new VerificationException("checkpoint.encoding", file + ": " + failure.getMessage()));
    } catch (IOException | VerificationException failure) {
      return AuditCheck.ofFailure(CHECK_NAME, failure);
    }
  }

  private static List<String> listDifferences(String path, JsonNode published, JsonNode audited) {
    List<String> differences = new ArrayList<>();
    if (published.isObject() && audited.isObject()) {
      Set<String> keys = new LinkedHashSet<>();
      audited.fieldNames().forEachRemaining(keys::add);
      published.fieldNames().forEachRemaining(keys::add);
      for (String key : keys) {
        differences.addAll(
            listDifferences(path + "." + key, published.path(key), audited.path(key)));
      }
    } else if (published.isArray() && audited.isArray()) {
      for (int index = 0; index < Math.max(published.size(), audited.size()); index++) {
        differences.addAll(
            listDifferences(path + "[" + index + "]", published.path(index), audited.path(index)));
      }
    } else if (!published.equals(audited)) {
      differences.add(
          "%s is %s, but the board gives %s"
              .formatted(
                  path,
                  published.isMissingNode() ? "absent" : published,
                  audited.isMissingNode() ? "none" : audited));
    }
    return differences;
  }
}
