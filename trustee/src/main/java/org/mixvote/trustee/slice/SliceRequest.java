package org.mixvote.trustee.slice;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;

/** A question about the sealed list, which one trustee asks another off the board. */
public sealed interface SliceRequest {
  int MAXIMUM_BYTE_COUNT = 1 + 2 + Hash.BYTE_COUNT;

  /** Asks for a slice of the recipient's decryption share, as compressed points. */
  record Share(int sliceIndex) implements SliceRequest {}

  /** Asks for the unverified plaintexts of a slice, as compressed points. */
  record Plaintexts(int sliceIndex) implements SliceRequest {}

  /** Asks for the aggregate share of a shard, with {@code nonce} as the hash of the claim. */
  record Aggregate(int shardIndex, Hash nonce) implements SliceRequest {}

  /** Asks for an empty answer, which shows that the recipient has released its share. */
  record Readiness() implements SliceRequest {}

  /**
   * Asks for an empty answer, and for the signed shard of the sending replica's index as soon as it
   * is proven. The sender has met a false slice.
   */
  record SignedShard() implements SliceRequest {}

  static SliceRequest decode(ByteReader reader) {
    int type = reader.readUint8();
    return switch (type) {
      case 1 -> new Share(reader.readUint16());
      case 2 -> new Plaintexts(reader.readUint16());
      case 3 -> new Aggregate(reader.readUint16(), reader.readHash());
      case 4 -> new Readiness();
      case 5 -> new SignedShard();
      default -> throw new MalformedDataException("type is " + type + ", expected 1 to 5");
    };
  }

  default byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    return switch (this) {
      case Share(int sliceIndex) -> writer.writeUint8(1).writeUint16(sliceIndex).toBytes();
      case Plaintexts(int sliceIndex) -> writer.writeUint8(2).writeUint16(sliceIndex).toBytes();
      case Aggregate(int shardIndex, Hash nonce) ->
          writer.writeUint8(3).writeUint16(shardIndex).writeHash(nonce).toBytes();
      case Readiness() -> writer.writeUint8(4).toBytes();
      case SignedShard() -> writer.writeUint8(5).toBytes();
    };
  }
}
