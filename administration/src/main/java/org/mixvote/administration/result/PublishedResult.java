package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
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
import org.mixvote.election.entry.Logged;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.ElectionRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** The {@code result.json} that officials published, for comparison with an audited board. */
public final class PublishedResult {
  private static final String CHECK_NAME = "published";
  private static final String MISMATCH_RULE = "plaintexts.mismatch";
  private static final String VERSION_KEY = "format_version";

  /** The keys that version 1 shares with the current one. */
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

  /** The rules whose findings the exporter of version 1 did not list. */
  private static final Set<String> LATER_RULES = Set.of("dkg.share", MISMATCH_RULE);

  private final Path file;
  private final ObjectNode document;

  private PublishedResult(Path file, byte[] bytes) {
    this.file = file;
    document = Json.decode(bytes, ObjectNode.class);
    if (document.has("tally") && !document.has("questions")) {
      throw new MalformedDataException(
          "this is the public page's summary of the totals; compare it with the audit's output, or pass the result.json that the officials have published");
    }
    Constraints.requireRange(
        VERSION_KEY, document.path(VERSION_KEY).intValue(), 1, ResultDocument.FORMAT_VERSION);
  }

  public static PublishedResult readFile(Path file) throws IOException {
    return DocumentFiles.readDocument(
        file,
        "an exported result.json",
        DocumentFiles.MAXIMUM_DERIVED_BYTE_COUNT,
        bytes -> new PublishedResult(file, bytes));
  }

  /** Compares this file with the export of {@code election}, which was read from {@code source}. */
  public AuditCheck compareWithBoard(AuditedElection election, BoardReader source) {
    ObjectNode audited = Json.decode(Json.encode(ResultDocument.from(election)), ObjectNode.class);
    boolean isVersion1 = document.path(VERSION_KEY).intValue() == 1 && hasVersion1Export(election);
    try {
      String remark = "";
      if (isVersion1) {
        convertToVersion1(audited, election, source);
        if (!audited.path("misconduct").isEmpty()) {
          remark =
              "; of its misconduct, authors and log entries are compared, but not the explanations";
        }
      } else if (hasEarlierExporter(election) && removeLaterFindings(audited, election)) {
        remark =
            "; like an export before release 0.2.0, it lacks this report's findings of plaintexts.mismatch and on voided shuffles' verdicts";
      }
      List<String> differences = listDifferences("$", document, audited);
      if (!differences.isEmpty()) {
        throw new VerificationException(
            "result.published", "in %s, %s".formatted(file, String.join("; ", differences)));
      }
      return AuditCheck.ofSuccess(CHECK_NAME, file + " agrees with the board" + remark);
    } catch (MalformedDataException failure) {
      return AuditCheck.ofFailure(
          CHECK_NAME,
          new VerificationException("checkpoint.encoding", file + ": " + failure.getMessage()));
    } catch (IOException | VerificationException failure) {
      return AuditCheck.ofFailure(CHECK_NAME, failure);
    }
  }

  /** Releases before 0.2.0 read only manifests up to version 2. */
  private static boolean hasEarlierExporter(AuditedElection election) {
    return ElectionRules.getFormatVersion(election.manifest().getRuleSettings().orElse(null)) <= 2;
  }

  /**
   * Removes the findings that exporters before release 0.2.0 did not list, if the file lacks that
   * many. Returns whether it removed any.
   */
  private boolean removeLaterFindings(ObjectNode audited, AuditedElection election) {
    List<Long> voidedVerdictIndexes =
        election.outcomeSnapshot().cascade().stream()
            .flatMap(cascade -> cascade.getVoidedReviews().stream())
            .flatMap(review -> review.verdicts().stream())
            .map(Logged::logIndex)
            .toList();
    List<Misconduct> findings = election.outcomeTranscript().misconduct();
    ArrayNode earlierFindings = audited.arrayNode();
    for (int index = 0; index < findings.size(); index++) {
      Misconduct finding = findings.get(index);
      if (!finding.checkName().equals(MISMATCH_RULE)
          && !voidedVerdictIndexes.contains(finding.logIndex())) {
        earlierFindings.add(audited.path("misconduct").get(index));
      }
    }
    boolean isEarlierExport =
        earlierFindings.size() < findings.size()
            && earlierFindings.size() == document.path("misconduct").size();
    if (isEarlierExport) {
      audited.set("misconduct", earlierFindings);
    }
    return isEarlierExport;
  }

  /**
   * Its exporter read only manifests of version 1, which have no rule settings, and needed a tally.
   */
  private static boolean hasVersion1Export(AuditedElection election) {
    return election.manifest().getRuleSettings().isEmpty()
        && election.outcomeTranscript().tally().isPresent();
  }

  /** Turns {@code audited} into the export of version 1 at the published file's checkpoint. */
  private void convertToVersion1(ObjectNode audited, AuditedElection election, BoardReader source)
      throws IOException {
    Manifest manifest = election.manifest();
    LogIdentity identity = manifest.getLogIdentity();
    CertifiedCheckpoint checkpoint =
        CertifiedCheckpoint.parseNote(
            identity, document.path("checkpoint").asText().getBytes(UTF_8));
    checkpoint.verify(identity);
    TiledLog.open(source, election.checkpoint()).requirePrefix(checkpoint);
    if (checkpoint.getSize() < election.outcomeSnapshot().logSize()) {
      throw new VerificationException(
          "result.published",
          "in %s, $.checkpoint has %s entries, but the result needs %s"
              .formatted(file, checkpoint.getSize(), election.outcomeSnapshot().logSize()));
    }
    audited.retain(VERSION_1_KEYS);
    audited.put(VERSION_KEY, 1).put("checkpoint", new String(checkpoint.toNote(identity), UTF_8));
    ArrayNode signers = audited.putArray("checkpoint_signers");
    checkpoint
        .signatures()
        .forEach(
            signature -> signers.add(manifest.getReplicas().get(signature.replicaIndex()).name()));
    listVersion1Misconduct(election).forEach(audited.putArray("misconduct")::add);
  }

  /**
   * Returns the published findings that the audit confirms, and those up to the outcome that the
   * file omits. Version 1 has another order and wording, and may include accusations after the
   * outcome.
   */
  private List<String> listVersion1Misconduct(AuditedElection election) {
    Manifest manifest = election.manifest();
    List<String> findings = new ArrayList<>();
    for (JsonNode finding : document.path("misconduct")) {
      if (election.transcript().misconduct().stream()
          .anyMatch(proven -> finding.asText().startsWith(formatSubject(manifest, proven)))) {
        findings.add(finding.asText());
      }
    }
    for (Misconduct proven : election.outcomeTranscript().misconduct()) {
      String subject = formatSubject(manifest, proven);
      if (!LATER_RULES.contains(proven.checkName())
          && findings.stream().noneMatch(finding -> finding.startsWith(subject))) {
        findings.add(subject + proven.checkName());
      }
    }
    return findings;
  }

  /** Returns the start of a finding in version 1. */
  private static String formatSubject(Manifest manifest, Misconduct finding) {
    return "%s (%s): log entry %s: "
        .formatted(
            finding.trustee(), manifest.getIdentity(finding.trustee()).name(), finding.logIndex());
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
