package org.mixvote.replica.api;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.transport.http.Request;

/** A client's lookup of one credential, as a collector passes it to its peers. */
record CredentialQuery(Hash nonce, long clientLogSize, int rollIndex, boolean withTime) {
  static final int BYTE_COUNT = Hash.BYTE_COUNT + Long.BYTES + Integer.BYTES + 1;

  static CredentialQuery fromRequest(Request request, int rollIndex) {
    return new CredentialQuery(
        AnswerBuilder.getNonce(request),
        FreshnessGate.getClientLogSize(request),
        rollIndex,
        isEnabled(request, "with_time"));
  }

  static boolean isEnabled(Request request, String parameterName) {
    return request.getQueryParameter(parameterName).filter("true"::equals).isPresent();
  }

  static CredentialQuery decode(ByteReader reader) {
    return new CredentialQuery(
        reader.readHash(), reader.readUint64(), reader.readUint32(), reader.readBoolean());
  }

  void encode(ByteWriter writer) {
    writer
        .writeHash(nonce)
        .writeUint64(clientLogSize)
        .writeUint32(rollIndex)
        .writeBoolean(withTime);
  }
}
