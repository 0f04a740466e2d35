package org.mixvote.client.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;

/**
 * The file of docs/specification/status.md, which untrusted caches may serve.
 *
 * @param status a {@link LogStatus} as JSON text; absent until f + 1 replicas have signed one
 * @param outcomeReceipts the receipts of the entries that decide the outcome, once there is one
 * @param report a {@link ReplicaReport} as JSON text
 */
public record SignedStatus(
    int formatVersion,
    @Nullable String status,
    @Nullable List<ReplicaSignature> signatures,
    @Nullable List<String> outcomeReceipts,
    String report,
    ReplicaSignature reportSignature) {
  public static final int FORMAT_VERSION = 1;
  public static final String PATH = "/v1/signed-status";

  public static byte[] encodeStatusMessage(Hash electionId, String status) {
    return encodeMessage("mixvote/v1/status", electionId, status);
  }

  public static byte[] encodeReportMessage(Hash electionId, String report) {
    return encodeMessage("mixvote/v1/status-report", electionId, report);
  }

  public static SignedStatus fromJson(byte[] json) {
    SignedStatus document = Json.decodeIgnoringUnknownKeys(json, SignedStatus.class);
    Json.requireFormatVersion(document.formatVersion(), FORMAT_VERSION);
    return document;
  }

  /** Returns the status, if there is one, and throws unless f + 1 replicas have signed it. */
  public Optional<LogStatus> verifyStatus(LogIdentity identity) {
    if (status == null) {
      return Optional.empty();
    }
    byte[] message = encodeStatusMessage(identity.logId(), status);
    if (signatures == null
        || signatures.size() < identity.getWeakQuorumSize()
        || !ReplicaSignature.isCanonicalOrder(signatures)
        || !signatures.stream()
            .allMatch(signature -> identity.isValidSignature(message, signature))) {
      throw new VerificationException(
          "status.signatures",
          "expected valid signatures of " + identity.getWeakQuorumSize() + " distinct replicas");
    }
    return Optional.of(Json.decodeIgnoringUnknownKeys(status.getBytes(UTF_8), LogStatus.class));
  }

  /** Returns the claims of the replica that {@link #reportSignature} names. */
  public ReplicaReport verifyReport(LogIdentity identity) {
    if (!identity.isValidSignature(
        encodeReportMessage(identity.logId(), report), reportSignature)) {
      throw new VerificationException("status.report", "the report's signature is invalid");
    }
    return Json.decodeIgnoringUnknownKeys(report.getBytes(UTF_8), ReplicaReport.class);
  }

  private static byte[] encodeMessage(String label, Hash electionId, String text) {
    return ByteWriter.withLabel(label)
        .writeHash(electionId)
        .writeBytes(text.getBytes(UTF_8))
        .toBytes();
  }
}
