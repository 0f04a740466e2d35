package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;

/**
 * Reads what admission needs from a connection's first bytes, and leaves their validation to TLS.
 */
final class FirstRecord {
  private static final int HEADER_BYTE_COUNT = 5;
  private static final int HANDSHAKE_TYPE = 22;
  private static final int MAXIMUM_CONTENT_BYTE_COUNT = 1 << 14;
  private static final int PRE_SHARED_KEY_EXTENSION = 41;

  /** After the record's header, the message's header, the version and the random value. */
  private static final int SESSION_ID_OFFSET = HEADER_BYTE_COUNT + 4 + 2 + 32;

  private FirstRecord() {}

  /** Tells whether {@code bytes} start with a whole record, or with one that TLS will refuse. */
  static boolean isComplete(ByteBuf bytes) {
    if (bytes.readableBytes() < HEADER_BYTE_COUNT) {
      return false;
    }
    int byteCount = bytes.getUnsignedShort(3);
    return bytes.getByte(0) != HANDSHAKE_TYPE
        || byteCount > MAXIMUM_CONTENT_BYTE_COUNT
        || bytes.readableBytes() >= HEADER_BYTE_COUNT + byteCount;
  }

  /** Tells whether {@code bytes} start with a ClientHello that offers a TLS 1.3 session. */
  static boolean offersResumption(ByteBuf bytes) {
    int offset = SESSION_ID_OFFSET;
    // The session id, the cipher suites and the compression methods.
    offset = skipVector(bytes, skipVector(bytes, skipVector(bytes, offset, 1), 2), 1);
    for (offset += 2;
        offset + 4 <= bytes.writerIndex();
        offset = skipVector(bytes, offset + 2, 2)) {
      if (bytes.getUnsignedShort(offset) == PRE_SHARED_KEY_EXTENSION) {
        return true;
      }
    }
    return false;
  }

  private static int skipVector(ByteBuf bytes, int offset, int lengthByteCount) {
    if (offset + lengthByteCount > bytes.writerIndex()) {
      return bytes.writerIndex();
    }
    int length =
        lengthByteCount == 1 ? bytes.getUnsignedByte(offset) : bytes.getUnsignedShort(offset);
    return offset + lengthByteCount + length;
  }
}
