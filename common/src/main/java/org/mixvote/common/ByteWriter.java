package org.mixvote.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Builds the canonical big-endian encoding that {@link ByteReader} decodes. */
public final class ByteWriter {
  private byte[] buffer = new byte[256];
  private int length;

  /** Starts the input of a hash or signature; {@code label} separates it from other purposes. */
  public static ByteWriter withLabel(String label) {
    return new ByteWriter().writeString(label);
  }

  public ByteWriter writeUint8(int value) {
    return writeUnsigned(value, 1);
  }

  public ByteWriter writeUint16(int value) {
    return writeUnsigned(value, 2);
  }

  public ByteWriter writeUint32(int value) {
    return writeUnsigned(value, 4);
  }

  public ByteWriter writeUint64(long value) {
    return writeUnsigned(value, 8);
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeUint8(value ? 1 : 0);
  }

  /** Writes {@code bytes} without a length prefix. */
  public ByteWriter writeBytes(byte[] bytes) {
    ensureCapacity(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
    return this;
  }

  /** Writes a uint32 length, then {@code bytes}. */
  public ByteWriter writeSizedBytes(byte[] bytes) {
    return writeUint32(bytes.length).writeBytes(bytes);
  }

  /** Writes a uint16 length, then {@code text} in UTF-8. */
  public ByteWriter writeString(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return writeUint16(bytes.length).writeBytes(bytes);
  }

  public ByteWriter writeHash(Hash hash) {
    return writeBytes(hash.toBytes());
  }

  /** Writes a uint32 count, then each element. */
  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<ByteWriter, T> encoder) {
    writeUint32(elements.size());
    elements.forEach(element -> encoder.accept(this, element));
    return this;
  }

  /** Writes a presence flag, then the value if there is one. */
  public <T> ByteWriter writeOptional(Optional<T> value, BiConsumer<ByteWriter, T> encoder) {
    writeBoolean(value.isPresent());
    value.ifPresent(element -> encoder.accept(this, element));
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, length);
  }

  /** Returns SHA-256 of the bytes written so far. */
  public Hash toHash() {
    return Hash.compute(toBytes());
  }

  private ByteWriter writeUnsigned(long value, int byteCount) {
    if (value < 0 || (byteCount < Long.BYTES && value >>> (8 * byteCount) != 0)) {
      throw new IllegalArgumentException(value + " does not fit in uint" + 8 * byteCount);
    }
    ensureCapacity(byteCount);
    for (int shift = 8 * (byteCount - 1); shift >= 0; shift -= 8) {
      buffer[length++] = (byte) (value >>> shift);
    }
    return this;
  }

  private void ensureCapacity(int additionalByteCount) {
    int requiredLength = Math.addExact(length, additionalByteCount);
    if (requiredLength > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(requiredLength, 2 * buffer.length));
    }
  }
}
