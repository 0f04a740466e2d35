package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The fields of a proof and the challenges between them, in the order of section 5. {@code zero} is
 * absent if {@code m = 1}.
 */
record ProofFields(
    List<Point> cA,
    Scalar x,
    List<Point> cB,
    Scalar y,
    Scalar z,
    Optional<Zero> zero,
    SingleValue singleValue,
    List<Round> rounds,
    Base base) {
  /** The Hadamard and zero arguments. {@code cP} lacks {@code cP_0}, and {@code cZ} index m + 1. */
  record Zero(
      List<Point> cP,
      Scalar lambda,
      Scalar omega,
      Point cL0,
      Point cRm,
      List<Point> cZ,
      Scalar e,
      ScalarArray kL,
      ScalarArray kR,
      Scalar kLr,
      Scalar kRr,
      Scalar kZr) {
    static Zero read(ProofReader reader, int m, int n) {
      return new Zero(
          reader.readPoints(m - 1),
          reader.deriveChallenge("lambda"),
          reader.deriveChallenge("omega"),
          reader.readPoint(),
          reader.readPoint(),
          reader.readPoints(2 * m),
          reader.deriveChallenge("e"),
          reader.readVector(n),
          reader.readVector(n),
          reader.readScalar(),
          reader.readScalar(),
          reader.readScalar());
    }
  }

  /** {@code kQ} lacks {@code kQ_0} and {@code kQ_(n-1)}. */
  record SingleValue(
      List<Point> cV, Scalar t, ScalarArray kV, ScalarArray kQ, Scalar kVr, Scalar kQr) {
    static SingleValue read(ProofReader reader, int n) {
      return new SingleValue(
          reader.readPoints(3),
          reader.deriveChallenge("t"),
          reader.readVector(n),
          reader.readVector(n - 2),
          reader.readScalar(),
          reader.readScalar());
    }
  }

  record Round(Point cE0, Ciphertext e0, Point cE2, Ciphertext e2, Scalar u) {
    static Round read(ProofReader reader) {
      return new Round(
          reader.readPoint(),
          reader.readPair(),
          reader.readPoint(),
          reader.readPair(),
          reader.deriveChallenge("u"));
    }
  }

  record Base(
      List<Point> cF,
      Point cN,
      Ciphertext f,
      Scalar v,
      ScalarArray kF,
      ScalarArray kFr,
      Scalar kM,
      Scalar kMr,
      Scalar kTau) {
    static Base read(ProofReader reader, int l, int n) {
      return new Base(
          reader.readPoints(l),
          reader.readPoint(),
          reader.readPair(),
          reader.deriveChallenge("v"),
          reader.readLongVector(l * n),
          reader.readVector(l),
          reader.readScalar(),
          reader.readScalar(),
          reader.readScalar());
    }
  }

  /** Checks {@code proof.encoding}. */
  static ProofFields decode(StepStatement statement, RecordSource records) {
    return ShuffleCheck.PROOF_ENCODING.requireDecoding(
        () -> read(new ProofReader(statement, records), statement.parameters().dimensions()));
  }

  static ProofFields read(ProofReader reader, ProofDimensions dimensions) {
    int m = dimensions.getRowCount();
    int n = dimensions.getColumnCount();
    ProofFields fields =
        new ProofFields(
            reader.readPoints(m),
            reader.deriveChallenge("x"),
            reader.readPoints(m),
            reader.deriveChallenge("y"),
            reader.deriveChallenge("z"),
            m > 1 ? Optional.of(Zero.read(reader, m, n)) : Optional.empty(),
            SingleValue.read(reader, n),
            readRounds(reader, dimensions.getRoundCount()),
            Base.read(reader, dimensions.getBlockRowCount(), n));
    reader.requireZeroPadding();
    return fields;
  }

  private static List<Round> readRounds(ProofReader reader, int roundCount) {
    List<Round> rounds = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      rounds.add(Round.read(reader));
    }
    return List.copyOf(rounds);
  }
}
