package org.mixvote.crypto.credential;

import java.util.List;
import java.util.function.IntFunction;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * One registrar's public key for every voter, with a batched proof of possession that keeps it from
 * choosing a key that cancels another registrar's.
 */
public final class RollPart {
  private static final String FORMAT_LABEL = "mixvote/v1/roll-part";

  private final byte[] publicKeys;
  private final SchnorrProof possessionProof;

  private RollPart(byte[] publicKeys, SchnorrProof possessionProof) {
    this.publicKeys = publicKeys;
    this.possessionProof = possessionProof;
  }

  /** Creates the part; {@code codes} takes a roll index and is called from several threads. */
  public static RollPart create(
      Hash electionNonce, int registrarIndex, int rollSize, IntFunction<VoterCode> codes) {
    ScalarArray secrets = ScalarArray.allocate(rollSize);
    Parallelism.forEachRange(
        rollSize,
        1024,
        (from, to) -> {
          for (int rollIndex = from; rollIndex < to; rollIndex++) {
            secrets.set(rollIndex, codes.apply(rollIndex).deriveKeyPart(electionNonce, rollIndex));
          }
        });
    byte[] publicKeys =
        RecordCodec.compressPoints(FixedBaseTable.forGenerator(rollSize).multiply(secrets));
    Hash statement = hashStatement(electionNonce, registrarIndex, publicKeys);
    Scalar combinedSecret = secrets.innerProduct(Challenge.deriveWeights(statement, rollSize));
    return new RollPart(publicKeys, SchnorrProof.prove(statement, combinedSecret));
  }

  /** Verifies {@code parts}, given in registrar order, and returns the roll: their sum. */
  public static byte[] combine(Hash electionNonce, List<RollPart> parts) {
    PointArray roll = PointArray.allocate(parts.getFirst().getSize());
    for (int registrarIndex = 0; registrarIndex < parts.size(); registrarIndex++) {
      RollPart part = parts.get(registrarIndex);
      if (part.getSize() != roll.size()) {
        throw new VerificationException(
            "roll.size",
            "registrar %s has %s keys, but registrar 0 has %s"
                .formatted(registrarIndex, part.getSize(), roll.size()));
      }
      roll.addInPlace(part.decodeVerifiedKeys(electionNonce, registrarIndex));
    }
    requireNoIdentity(roll, "the roll");
    return RecordCodec.compressPoints(roll);
  }

  public int getSize() {
    return publicKeys.length / Point.BYTE_COUNT;
  }

  public void encode(ByteWriter writer) {
    possessionProof.encode(writer.writeString(FORMAT_LABEL));
    writer.writeSizedBytes(publicKeys);
  }

  public static RollPart decode(ByteReader reader) {
    if (!reader.readString().equals(FORMAT_LABEL)) {
      throw new MalformedDataException("expected a roll part of format " + FORMAT_LABEL);
    }
    SchnorrProof possessionProof = SchnorrProof.decode(reader);
    byte[] publicKeys = reader.readSizedBytes(Integer.MAX_VALUE);
    if (publicKeys.length % Point.BYTE_COUNT != 0) {
      throw new MalformedDataException(publicKeys.length + " bytes are no whole number of keys");
    }
    return new RollPart(publicKeys, possessionProof);
  }

  PointArray decodeVerifiedKeys(Hash electionNonce, int registrarIndex) {
    PointArray keys = PointArray.allocate(getSize());
    keys.decode(publicKeys, 0, Point.BYTE_COUNT);
    requireNoIdentity(keys, "the part of registrar " + registrarIndex);
    Hash statement = hashStatement(electionNonce, registrarIndex, publicKeys);
    Point combinedKey =
        MultiScalarMultiplication.compute(keys, Challenge.deriveWeights(statement, keys.size()));
    possessionProof.verify(
        "roll.registrar_" + registrarIndex + ".possession", statement, combinedKey);
    return keys;
  }

  private static void requireNoIdentity(PointArray keys, String source) {
    for (int rollIndex = 0; rollIndex < keys.size(); rollIndex++) {
      if (keys.isIdentity(rollIndex)) {
        throw new VerificationException(
            "roll.identity_key", source + " has the identity at roll index " + rollIndex);
      }
    }
  }

  private static Hash hashStatement(Hash electionNonce, int registrarIndex, byte[] publicKeys) {
    return ByteWriter.withLabel("mixvote/v1/roll-possession")
        .writeHash(electionNonce)
        .writeUint32(registrarIndex)
        .writeHash(Hash.compute(publicKeys))
        .toHash();
  }
}
