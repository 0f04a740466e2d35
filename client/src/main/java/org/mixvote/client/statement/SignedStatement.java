package org.mixvote.client.statement;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.key.Signature;
import org.mixvote.tlog.key.SigningKey;

/** One replica's signed statement. It proves nothing until {@link #verify} has passed. */
public record SignedStatement(
    StatementContext context, Statement statement, ReplicaSignature signature) {
  /** The member of a JSON response that holds {@link #toBase64}. */
  public static final String JSON_KEY = "statement";

  private static final int FORMAT_VERSION = 1;

  public static SignedStatement sign(
      StatementContext context, Statement statement, int replicaIndex, SigningKey key) {
    Signature signature = key.sign(encodeSignedMessage(context, statement, replicaIndex));
    return new SignedStatement(context, statement, new ReplicaSignature(replicaIndex, signature));
  }

  public static SignedStatement fromBase64(String text) {
    return ByteReader.decodeFully(Base64Text.decode(JSON_KEY, text), SignedStatement::decode);
  }

  public String toBase64() {
    ByteWriter writer = new ByteWriter();
    encode(writer);
    return Base64Text.encode(writer.toBytes());
  }

  public void encode(ByteWriter writer) {
    context.encode(writer.writeUint8(FORMAT_VERSION));
    statement.encode(writer);
    signature.encode(writer);
  }

  /** Verifies the replica's signature and the checkpoint, which names the election. */
  public void verify(CheckpointVerifier verifier) {
    verifier.verify(context.checkpoint());
    int replicaIndex = signature.replicaIndex();
    verifier
        .getIdentity()
        .getReplicaKey(replicaIndex)
        .verify(
            "statement.signature",
            encodeSignedMessage(context, statement, replicaIndex),
            signature.signature());
  }

  public static SignedStatement decode(ByteReader reader) {
    Json.requireFormatVersion(reader.readUint8(), FORMAT_VERSION);
    return new SignedStatement(
        StatementContext.decode(reader), Statement.decode(reader), ReplicaSignature.decode(reader));
  }

  private static byte[] encodeSignedMessage(
      StatementContext context, Statement statement, int replicaIndex) {
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/statement")
            .writeHash(context.checkpoint().checkpoint().logId())
            .writeUint8(replicaIndex);
    context.encode(writer);
    statement.encode(writer);
    return writer.toBytes();
  }
}
