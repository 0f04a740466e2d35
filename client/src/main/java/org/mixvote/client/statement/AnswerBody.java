package org.mixvote.client.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.http.Response;

/**
 * The JSON body of a successful voter request: a receipt with a consistency proof, or a statement.
 *
 * @param receipt a receipt in the format of c2sp.org/tlog-proof
 * @param consistencyProof proves that the receipt's checkpoint extends the client's log
 * @param peerStatements other replicas' statements, if the request asked to collect them
 */
public record AnswerBody(
    @Nullable String receipt,
    @Nullable String consistencyProof,
    @Nullable String statement,
    @Nullable List<String> peerStatements) {
  public static AnswerBody ofReceipt(
      LogIdentity identity, Receipt receipt, List<Hash> consistencyProof) {
    ByteWriter writer = new ByteWriter();
    MerkleProofs.encodeProof(writer, consistencyProof);
    return new AnswerBody(
        new String(receipt.toText(identity), UTF_8),
        Base64Text.encode(writer.toBytes()),
        null,
        null);
  }

  public static AnswerBody ofStatement(SignedStatement statement) {
    return new AnswerBody(null, null, statement.toBase64(), null);
  }

  public static AnswerBody ofStatements(
      SignedStatement statement, List<SignedStatement> peerStatements) {
    return new AnswerBody(
        null,
        null,
        statement.toBase64(),
        peerStatements.stream().map(SignedStatement::toBase64).toList());
  }

  public static AnswerBody fromResponse(Response response) {
    return Json.decodeIgnoringUnknownKeys(response.getBody(), AnswerBody.class);
  }

  public Response toResponse() {
    return Response.ofJson(Json.encode(this)).withHeader("cache-control", "no-store");
  }

  /** Parses the receipt without verifying it. */
  public Receipt parseReceipt(LogIdentity identity) {
    return Receipt.parseText(identity, requireMember("receipt", receipt).getBytes(UTF_8));
  }

  public List<Hash> parseConsistencyProof() {
    String key = "consistency_proof";
    return ByteReader.decodeFully(
        Base64Text.decode(key, requireMember(key, consistencyProof)), MerkleProofs::decodeProof);
  }

  private static String requireMember(String key, @Nullable String value) {
    if (value == null) {
      throw new MalformedDataException("the response has no " + key);
    }
    return value;
  }
}
