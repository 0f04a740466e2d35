package org.mixvote.crypto.bayergroth;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.math.Scalar;

/** The Fiat-Shamir transcript (section 4). */
final class Transcript {
  private static final BigInteger NONZERO_SCALAR_COUNT = Scalar.ORDER.subtract(BigInteger.ONE);

  private final List<byte[]> pendingParts = new ArrayList<>();
  private final List<Scalar> challenges = new ArrayList<>();
  private Hash state;

  Transcript(StepStatement statement) {
    state = statement.computeHash();
  }

  /** Returns the scalar in {@code 1..q-1} for {@code state}. */
  static Scalar expandState(Hash state) {
    ByteWriter wide = new ByteWriter();
    for (int half = 0; half < 2; half++) {
      wide.writeHash(
          ByteWriter.withLabel("mixvote/v1/bg-challenge")
              .writeHash(state)
              .writeUint8(half)
              .toHash());
    }
    return Scalar.fromBigInteger(
        new BigInteger(1, wide.toBytes()).mod(NONZERO_SCALAR_COUNT).add(BigInteger.ONE));
  }

  /** Appends proof bytes, which the caller must not modify afterwards. */
  void absorb(byte[] bytes) {
    pendingParts.add(bytes);
  }

  Scalar deriveChallenge(String name) {
    MessageDigest digest = Hash.createDigest();
    digest.update(
        ByteWriter.withLabel("mixvote/v1/bg-state").writeHash(state).writeString(name).toBytes());
    pendingParts.forEach(digest::update);
    pendingParts.clear();
    state = Hash.fromBytes(digest.digest());
    challenges.add(expandState(state));
    return challenges.getLast();
  }

  List<Scalar> getChallenges() {
    return List.copyOf(challenges);
  }
}
