package org.mixvote.tlog.cache;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;

/**
 * What a replay needs of a verified entry: its leaf hash and a body. The body is the entry, or a
 * shorter form that starts with its type and that only the application can decode.
 *
 * <p>This is a view of the encoding, which is the hash, a uint16 length and the body. Copying each
 * part would take a third of the time of a replay.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record EntrySummary(byte[] array, int hashOffset) {
  private static final int HEADER_BYTE_COUNT = Hash.BYTE_COUNT + Short.BYTES;

  public static EntrySummary of(Hash leafHash, byte[] body) {
    return new EntrySummary(
        new ByteWriter().writeHash(leafHash).writeUint16(body.length).writeBytes(body).toBytes(),
        0);
  }

  static EntrySummary wrapEncoding(byte[] array, int hashOffset) {
    EntrySummary summary = new EntrySummary(array, hashOffset);
    if (summary.getBodyOffset() >= array.length || summary.getEndOffset() > array.length) {
      throw new MalformedDataException("the summary at offset " + hashOffset + " is truncated");
    }
    return summary;
  }

  public Hash getLeafHash() {
    return Hash.fromBytes(Arrays.copyOfRange(array, hashOffset, hashOffset + Hash.BYTE_COUNT));
  }

  public int getType() {
    return Byte.toUnsignedInt(array[getBodyOffset()]);
  }

  public int getBodyOffset() {
    return hashOffset + HEADER_BYTE_COUNT;
  }

  public byte[] copyBody() {
    return Arrays.copyOfRange(array, getBodyOffset(), getEndOffset());
  }

  int getEndOffset() {
    return getBodyOffset() + ByteBuffer.wrap(array).getChar(hashOffset + Hash.BYTE_COUNT);
  }

  void encode(ByteWriter writer) {
    writer.writeBytes(Arrays.copyOfRange(array, hashOffset, getEndOffset()));
  }
}
