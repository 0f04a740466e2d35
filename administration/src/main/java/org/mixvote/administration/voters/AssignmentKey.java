package org.mixvote.administration.voters;

import java.util.Arrays;
import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * The secret by which all registrars give a voter the same roll index: voters are numbered in the
 * order of their keyed hashes. Without it, a copy of the register does not tell who has voted.
 */
public final class AssignmentKey {
  /** The key as ElGamal ciphertexts with shared randomness, one for each registrar. */
  public record Encrypted(Point ephemeralKey, List<Point> ciphertexts) {
    public AssignmentKey decryptKey(
        Hash nonce, int registrarIndex, KeyFile key, boolean foldsSpelling) {
      Point point =
          ciphertexts.get(registrarIndex).subtract(ephemeralKey.multiply(key.getDecryptionKey()));
      return new AssignmentKey(
          ByteWriter.withLabel("mixvote/v1/assignment-key")
              .writeHash(nonce)
              .writeBytes(point.toBytes())
              .toHash(),
          foldsSpelling);
    }
  }

  private final Hash secret;

  /**
   * False for drafts of version 1, whose stored codes derive from stricter forms of id and name.
   */
  private final boolean foldsSpelling;

  private AssignmentKey(Hash secret, boolean foldsSpelling) {
    this.foldsSpelling = foldsSpelling;
    this.secret = secret;
  }

  /** Returns a key that nobody else has, for checking a list. */
  public static AssignmentKey generate() {
    return new AssignmentKey(Hash.fromBytes(SecretSeed.generate().exposeBytes()), true);
  }

  /** Draws a key, encrypts it to {@code registrars}, and discards it. */
  public static Encrypted generateEncrypted(List<Identity> registrars) {
    SecretSeed seed = SecretSeed.generate();
    Point point = Point.multiplyGenerator(seed.deriveScalar("assignment-point"));
    Scalar randomness = seed.deriveScalar("assignment-randomness");
    return new Encrypted(
        Point.multiplyGenerator(randomness),
        registrars.stream()
            .map(registrar -> point.add(registrar.encryptionKey().multiply(randomness)))
            .toList());
  }

  /** Returns the value by which voters are numbered. */
  Hash computeOrder(Voter voter) {
    ByteWriter writer = startHash("mixvote/v1/voter-order");
    return (foldsSpelling
            ? writeIdAndName(writer, voter)
            : writer.writeString(Voter.normalizeId(voter.id())))
        .toHash();
  }

  /** Returns the value on which the registrars must agree for each roll index. */
  byte[] computeTag(Voter voter) {
    Hash hash = writeIdAndName(startHash("mixvote/v1/voter-tag"), voter).toHash();
    return Arrays.copyOf(hash.toBytes(), Assignment.TAG_BYTE_COUNT);
  }

  private ByteWriter writeIdAndName(ByteWriter writer, Voter voter) {
    return foldsSpelling
        ? writer.writeString(Voter.foldId(voter.id())).writeString(voter.foldName())
        : writer.writeString(Voter.normalizeId(voter.id())).writeString(voter.normalizeName());
  }

  /** The inputs are prefix-free, so length extension yields no valid input. */
  private ByteWriter startHash(String label) {
    return ByteWriter.withLabel(label).writeHash(secret);
  }
}
