package org.mixvote.board.message;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;

/** The wire format of messages: a version, a type and the fields. */
public final class MessageCodec {
  /** Exceeds the largest {@link BlockResponse}: two full batches and 128 certificates. */
  public static final int MAXIMUM_BYTE_COUNT = 6 << 20;

  private static final int FORMAT_VERSION = 1;

  private MessageCodec() {}

  public static byte[] encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter().writeUint8(FORMAT_VERSION).writeUint8(getType(message));
    message.encode(writer);
    return writer.toBytes();
  }

  /** Decodes a canonical encoding; any other input throws {@link MalformedDataException}. */
  public static Message decodeMessage(byte[] bytes) {
    return ByteReader.decodeFully(bytes, MessageCodec::readMessage);
  }

  private static int getType(Message message) {
    return switch (message) {
      case Proposal _ -> 1;
      case Vote _ -> 2;
      case PreparedRoundChange _ -> 3;
      case Heartbeat _ -> 4;
      case Forward _ -> 5;
      case BlockRequest _ -> 6;
      case BlockResponse _ -> 7;
      case JoinRequest _ -> 8;
      case JoinReply _ -> 9;
      case Preview _ -> 10;
      case Probe _ -> 11;
      case ForkProof _ -> 12;
    };
  }

  private static Message readMessage(ByteReader reader) {
    int version = reader.readUint8();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "message format version is %s, expected %s".formatted(version, FORMAT_VERSION));
    }
    int type = reader.readUint8();
    return switch (type) {
      case 1 -> Proposal.decode(reader);
      case 2 -> Vote.decode(reader);
      case 3 -> PreparedRoundChange.decode(reader);
      case 4 -> Heartbeat.decode(reader);
      case 5 -> Forward.decode(reader);
      case 6 -> BlockRequest.decode(reader);
      case 7 -> BlockResponse.decode(reader);
      case 8 -> JoinRequest.decode(reader);
      case 9 -> JoinReply.decode(reader);
      case 10 -> Preview.decode(reader);
      case 11 -> Probe.decode(reader);
      case 12 -> ForkProof.decode(reader);
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }
}
