package org.mixvote.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Trustee;

/** Verifies the statements of a refusal: docs/specification/casting.md. */
final class RefusalStatements {
  private static final int SIGNER_SIZE = 1 + 64;

  private RefusalStatements() {}

  /** Tells whether f + 1 replicas have signed that {@code code} applies to {@code ballot}. */
  static boolean isRefusalSigned(Archive archive, Entry ballot, String code, JsonNode statements) {
    byte[] content =
        Bytes.concatenate(
            new byte[] {1}, ballot.computeLeafHash(), new byte[] {1}, Bytes.encodeString(code));
    Set<Trustee> signers = new HashSet<>();
    for (JsonNode statement : statements) {
      findSigner(archive, new Fields(Base64.getDecoder().decode(statement.asText())), content)
          .ifPresent(signers::add);
    }
    return signers.size() > archive.getFaultLimit();
  }

  /** Returns the replica whose signature covers the statement's context and {@code content}. */
  private static Optional<Trustee> findSigner(Archive archive, Fields statement, byte[] content) {
    statement.skipBytes(1);
    byte[] context =
        statement.readBytes(statement.countRemainingBytes() - content.length - SIGNER_SIZE);
    Trustee signer =
        new Trustee(Trustee.REPLICA, statement.skipBytes(content.length).readInteger(1));
    byte[] message =
        Bytes.concatenate(
            Bytes.encodeLabel("statement"),
            archive.electionId,
            new byte[] {(byte) signer.index()},
            context,
            content);
    return archive.isSignedBy(signer, message, statement.readBytes(statement.countRemainingBytes()))
        ? Optional.of(signer)
        : Optional.empty();
  }
}
