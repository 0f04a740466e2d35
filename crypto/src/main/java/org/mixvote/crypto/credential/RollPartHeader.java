package org.mixvote.crypto.credential;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.math.Point;

/** The bytes that precede the keys in an encoded {@link RollPart}. */
public record RollPartHeader(SchnorrProof possessionProof, int keyCount) {
  private static final String FORMAT_LABEL = "mixvote/v1/roll-part";

  public static final int BYTE_COUNT =
      Short.BYTES + FORMAT_LABEL.length() + SchnorrProof.BYTE_COUNT + Integer.BYTES;

  /** The keys' byte count can exceed 2^31, so it is written as two halves. */
  public void encode(ByteWriter writer) {
    long byteCount = (long) keyCount * Point.BYTE_COUNT;
    possessionProof.encode(writer.writeString(FORMAT_LABEL));
    writer.writeUint16((int) (byteCount >>> Short.SIZE)).writeUint16((char) byteCount);
  }

  public static RollPartHeader decode(ByteReader reader) {
    if (!reader.readString().equals(FORMAT_LABEL)) {
      throw new MalformedDataException("expected a roll part of format " + FORMAT_LABEL);
    }
    SchnorrProof possessionProof = SchnorrProof.decode(reader);
    long byteCount = (long) reader.readUint16() << Short.SIZE | reader.readUint16();
    if (byteCount % Point.BYTE_COUNT != 0) {
      throw new MalformedDataException(byteCount + " bytes are no whole number of keys");
    }
    return new RollPartHeader(possessionProof, (int) (byteCount / Point.BYTE_COUNT));
  }
}
