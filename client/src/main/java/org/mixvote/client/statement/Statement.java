package org.mixvote.client.statement;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;

/**
 * A claim about the log that has no inclusion proof. A client believes it only from f + 1 replicas,
 * each in a {@link SignedStatement}.
 */
public sealed interface Statement permits AbsenceStatement, CredentialStatement, LogSizeStatement {
  /** Writes the type byte and the content. */
  void encode(ByteWriter writer);

  /** Tells whether this describes the state after the outcome, when no ballot can be logged. */
  default boolean isFinal() {
    return false;
  }

  static Statement decode(ByteReader reader) {
    int type = reader.readUint8();
    return switch (type) {
      case AbsenceStatement.TYPE -> AbsenceStatement.decodeContent(reader);
      case CredentialStatement.TYPE ->
          CredentialStatement.decodeContent(reader, /* isExtended= */ false);
      case CredentialStatement.EXTENDED_TYPE ->
          CredentialStatement.decodeContent(reader, /* isExtended= */ true);
      case LogSizeStatement.TYPE -> new LogSizeStatement();
      default -> throw new MalformedDataException("unknown statement type " + type);
    };
  }
}
