package org.mixvote.testkit.history.proof;

import static org.mixvote.testkit.history.format.Group.ORDER;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Fields;

/** The fields and challenges of a proof, with the symbols of docs/specification/shuffle.md. */
record BayerGrothProof(
    List<ECPoint> cA,
    BigInteger x,
    List<ECPoint> cB,
    BigInteger y,
    BigInteger z,
    Optional<Zero> zero,
    SingleValue singleValue,
    List<Round> rounds,
    Base base) {
  static final int RECORD_SIZE = 32;

  /** {@code cP} lacks {@code cP_0}, and {@code cZ} lacks {@code cZ_(m+1)}. */
  record Zero(
      List<ECPoint> cP,
      BigInteger lambda,
      BigInteger omega,
      ECPoint cL0,
      ECPoint cRm,
      List<ECPoint> cZ,
      BigInteger e,
      List<BigInteger> kL,
      List<BigInteger> kR,
      BigInteger kLr,
      BigInteger kRr,
      BigInteger kZr) {}

  /** {@code kQ} lacks its first and its last element. */
  record SingleValue(
      List<ECPoint> cV,
      BigInteger t,
      List<BigInteger> kV,
      List<BigInteger> kQ,
      BigInteger kVr,
      BigInteger kQr) {}

  /** {@code low} is {@code cE_0} and both points of {@code E_0}, and {@code high} likewise. */
  record Round(List<ECPoint> low, List<ECPoint> high, BigInteger u) {}

  /** {@code masks} is {@code cN} and both points of {@code F}. */
  record Base(
      List<ECPoint> cF,
      List<ECPoint> masks,
      BigInteger v,
      List<BigInteger> kF,
      List<BigInteger> kFr,
      BigInteger kM,
      BigInteger kMr,
      BigInteger kTau) {}

  /** {@code ballotCount} is {@code N}. */
  record Dimensions(int ballotCount, int m, int n, int r, int l) {
    static Dimensions compute(int ballotCount, int roundLimit) {
      int exponent = 0;
      while (exponent < 6 && 1 << (2 * exponent) < ballotCount) {
        exponent++;
      }
      int m = 1 << exponent;
      int r = Math.min(roundLimit, exponent);
      return new Dimensions(ballotCount, m, Math.max(2, Math.ceilDiv(ballotCount, m)), r, m >> r);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code records} are exactly one proof. */
  static BayerGrothProof decode(byte[] records, Dimensions dimensions, byte[] statementHash) {
    return new Decoder(records, dimensions, statementHash).readProof();
  }

  /** Java evaluates arguments from left to right, which is the order of the proof. */
  private static final class Decoder {
    private final byte[] records;
    private final Fields fields;
    private final Dimensions dimensions;
    private byte[] state;
    private int hashedByteCount;

    Decoder(byte[] records, Dimensions dimensions, byte[] statementHash) {
      this.records = records;
      this.dimensions = dimensions;
      fields = new Fields(records);
      state = statementHash;
    }

    BayerGrothProof readProof() {
      BayerGrothProof proof =
          new BayerGrothProof(
              fields.readPoints(dimensions.m()),
              deriveChallenge("x"),
              fields.readPoints(dimensions.m()),
              deriveChallenge("y"),
              deriveChallenge("z"),
              dimensions.m() > 1 ? Optional.of(readZero()) : Optional.empty(),
              readSingleValue(),
              readRounds(),
              readBase());
      byte[] padding = fields.readBytes(fields.countRemainingBytes());
      if (records.length % RECORD_SIZE != 0
          || padding.length >= RECORD_SIZE
          || !Arrays.equals(padding, new byte[padding.length])) {
        throw new IllegalArgumentException("the bytes after the last field are no zero padding");
      }
      return proof;
    }

    private Zero readZero() {
      return new Zero(
          fields.readPoints(dimensions.m() - 1),
          deriveChallenge("lambda"),
          deriveChallenge("omega"),
          fields.readPoint(),
          fields.readPoint(),
          fields.readPoints(2 * dimensions.m()),
          deriveChallenge("e"),
          readScalars(dimensions.n()),
          readScalars(dimensions.n()),
          fields.readScalar(),
          fields.readScalar(),
          fields.readScalar());
    }

    private SingleValue readSingleValue() {
      return new SingleValue(
          fields.readPoints(3),
          deriveChallenge("t"),
          readScalars(dimensions.n()),
          readScalars(dimensions.n() - 2),
          fields.readScalar(),
          fields.readScalar());
    }

    private List<Round> readRounds() {
      List<Round> rounds = new ArrayList<>();
      while (rounds.size() < dimensions.r()) {
        rounds.add(new Round(fields.readPoints(3), fields.readPoints(3), deriveChallenge("u")));
      }
      return rounds;
    }

    private Base readBase() {
      return new Base(
          fields.readPoints(dimensions.l()),
          fields.readPoints(3),
          deriveChallenge("v"),
          readScalars(dimensions.l() * dimensions.n()),
          readScalars(dimensions.l()),
          fields.readScalar(),
          fields.readScalar(),
          fields.readScalar());
    }

    private List<BigInteger> readScalars(int count) {
      return fields.readElements(count, Fields::readScalar);
    }

    private BigInteger deriveChallenge(String name) {
      int offset = records.length - fields.countRemainingBytes();
      state =
          Bytes.computeHash(
              Bytes.encodeLabel("bg-state"),
              state,
              Bytes.encodeString(name),
              Arrays.copyOfRange(records, hashedByteCount, offset));
      hashedByteCount = offset;
      byte[] label = Bytes.encodeLabel("bg-challenge");
      byte[] wide =
          Bytes.concatenate(
              Bytes.computeHash(label, state, new byte[] {0}),
              Bytes.computeHash(label, state, new byte[] {1}));
      return new BigInteger(1, wide).mod(ORDER.subtract(BigInteger.ONE)).add(BigInteger.ONE);
    }
  }
}
