package org.mixvote.crypto.elgamal;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * An ElGamal ciphertext {@code (r·G, M + r·Y)} of the message {@code M} under the key {@code Y}.
 */
public record Ciphertext(Point first, Point second) {
  public static final int BYTE_COUNT = 2 * Point.BYTE_COUNT;
  public static final Ciphertext IDENTITY = new Ciphertext(Point.IDENTITY, Point.IDENTITY);

  public static Ciphertext encrypt(Point message, Point publicKey, Scalar randomness) {
    return new Ciphertext(
        Point.multiplyGenerator(randomness), message.add(publicKey.multiply(randomness)));
  }

  public Ciphertext add(Ciphertext other) {
    return new Ciphertext(first.add(other.first), second.add(other.second));
  }

  public Ciphertext subtract(Ciphertext other) {
    return new Ciphertext(first.subtract(other.first), second.subtract(other.second));
  }

  /** Multiplies both points by a public scalar. */
  public Ciphertext multiplyVariableTime(Scalar factor) {
    return new Ciphertext(first.multiplyVariableTime(factor), second.multiplyVariableTime(factor));
  }

  public void encode(ByteWriter writer) {
    first.encode(writer);
    second.encode(writer);
  }

  public static Ciphertext decode(ByteReader reader) {
    return new Ciphertext(Point.decode(reader), Point.decode(reader));
  }
}
