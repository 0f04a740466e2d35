package org.mixvote.testkit.history.proof;

import static org.mixvote.testkit.history.format.Group.GENERATOR;
import static org.mixvote.testkit.history.format.Group.ORDER;
import static org.mixvote.testkit.history.format.Group.requireEqual;
import static org.mixvote.testkit.history.format.Group.sumPoints;
import static org.mixvote.testkit.history.format.Group.sumProducts;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.proof.BayerGrothProof.Base;
import org.mixvote.testkit.history.proof.BayerGrothProof.Dimensions;
import org.mixvote.testkit.history.proof.BayerGrothProof.Round;
import org.mixvote.testkit.history.proof.BayerGrothProof.SingleValue;
import org.mixvote.testkit.history.proof.BayerGrothProof.Zero;

/**
 * Verifies the shuffles of one election, equation by equation, with the symbols of
 * docs/specification/shuffle.md. Thread-safe.
 */
public final class BayerGrothVerifier {
  private static final int FORMAT_VERSION = 2;

  private final byte[] electionId;
  private final ECPoint electionKey;
  private final Dimensions dimensions;
  private final List<ECPoint> h = new ArrayList<>();
  private final ECPoint hSum;

  public BayerGrothVerifier(
      byte[] electionId, ECPoint electionKey, int ballotCount, int roundLimit) {
    this.electionId = electionId.clone();
    this.electionKey = electionKey;
    dimensions = Dimensions.compute(ballotCount, roundLimit);
    byte[] label = Bytes.encodeLabel("bg-generator");
    for (int index = 0; h.size() < dimensions.n(); index++) {
      byte[] hash = Bytes.computeHash(label, electionId, Bytes.encodeInteger(index));
      Group.liftCoordinate(new BigInteger(1, hash)).ifPresent(h::add);
    }
    hSum = sumPoints(h);
  }

  /**
   * Takes the records of three blobs, and throws {@link IllegalArgumentException} with the name of
   * the first check that fails.
   */
  public void verifyShuffle(byte[] authorHash, byte[] input, byte[] output, byte[] proofRecords) {
    byte[] statementHash = hashStatement(authorHash, input, output);
    BayerGrothProof proof =
        decodeBlob(
            "proof.encoding",
            () -> BayerGrothProof.decode(proofRecords, dimensions, statementHash));
    verifyProductArgument(proof);
    verifyBaseMask(proof);
    verifyBaseOpening(proof);
    verifyListSum(
        proof, decodeList("input.encoding", input), decodeList("output.encoding", output));
  }

  private byte[] hashStatement(byte[] authorHash, byte[] input, byte[] output) {
    byte[] context =
        Bytes.computeHash(
            Bytes.encodeLabel("bg-context"),
            Bytes.encodeShort(FORMAT_VERSION),
            electionId,
            authorHash,
            Group.encodePoints(List.of(electionKey)),
            Bytes.encodeInteger(dimensions.ballotCount()),
            Bytes.encodeInteger(dimensions.m()),
            Bytes.encodeInteger(dimensions.n()),
            Bytes.encodeInteger(dimensions.r()),
            Bytes.fromHex(Archive.computeBlobId(Group.POINT_SIZE, input)));
    return Bytes.computeHash(
        Bytes.encodeLabel("bg-statement"),
        context,
        Bytes.fromHex(Archive.computeBlobId(Group.POINT_SIZE, output)));
  }

  private void verifyProductArgument(BayerGrothProof proof) {
    ECPoint zhSum = hSum.multiply(proof.z());
    List<ECPoint> cD =
        IntStream.range(0, dimensions.m())
            .mapToObj(
                k -> proof.cA().get(k).multiply(proof.y()).add(proof.cB().get(k)).subtract(zhSum))
            .toList();
    List<ECPoint> cP = new ArrayList<>(cD.subList(0, 1));
    if (proof.zero().isPresent()) {
      Zero zero = proof.zero().get();
      cP.addAll(zero.cP());
      verifyZeroLeft(zero, cD);
      verifyZeroRight(zero, cP);
      verifyZeroProduct(zero);
    }
    verifyProductOpening(proof.singleValue(), cP.getLast());
    verifyProductChain(proof.singleValue(), computeProduct(proof));
  }

  private void verifyZeroLeft(Zero zero, List<ECPoint> cD) {
    List<ECPoint> cL = new ArrayList<>(cD);
    cL.set(0, zero.cL0());
    cL.add(hSum.negate());
    requireOpening("zero.left", evaluatePolynomial(cL, zero.e()), zero.kL(), zero.kLr());
  }

  private void verifyZeroRight(Zero zero, List<ECPoint> cP) {
    List<BigInteger> lambdaPowers = listPowers(zero.lambda(), cP.size());
    List<ECPoint> cR = new ArrayList<>();
    for (int k = 0; k < cP.size() - 1; k++) {
      cR.add(cP.get(k).multiply(lambdaPowers.get(k + 1)));
    }
    cR.add(evaluatePolynomial(cP, zero.lambda()).subtract(cP.getFirst()));
    cR.add(zero.cRm());
    requireOpening(
        "zero.right", evaluatePolynomial(cR.reversed(), zero.e()), zero.kR(), zero.kRr());
  }

  private void verifyZeroProduct(Zero zero) {
    List<ECPoint> cZ = new ArrayList<>(zero.cZ());
    cZ.add(dimensions.m() + 1, Group.CURVE.getInfinity());
    BigInteger sum = BigInteger.ZERO;
    for (int j = dimensions.n() - 1; j >= 0; j--) {
      sum = sum.add(zero.kL().get(j).multiply(zero.kR().get(j))).multiply(zero.omega()).mod(ORDER);
    }
    requireOpening("zero.product", evaluatePolynomial(cZ, zero.e()), List.of(sum), zero.kZr());
  }

  private void verifyProductOpening(SingleValue argument, ECPoint lastProduct) {
    ECPoint commitment = argument.cV().getFirst().add(lastProduct.multiply(argument.t()));
    requireOpening("product.opening", commitment, argument.kV(), argument.kVr());
  }

  private void verifyProductChain(SingleValue argument, BigInteger product) {
    BigInteger t = argument.t();
    List<BigInteger> kV = argument.kV();
    List<BigInteger> kQ = new ArrayList<>(argument.kQ());
    kQ.addFirst(kV.getFirst());
    kQ.addLast(t.multiply(product));
    List<BigInteger> g =
        IntStream.range(0, dimensions.n() - 1)
            .mapToObj(
                j ->
                    t.multiply(kQ.get(j + 1))
                        .subtract(kQ.get(j).multiply(kV.get(j + 1)))
                        .mod(ORDER))
            .toList();
    requireOpening(
        "product.chain", evaluatePolynomial(argument.cV().subList(1, 3), t), g, argument.kQr());
  }

  private BigInteger computeProduct(BayerGrothProof proof) {
    BigInteger product = BigInteger.ONE;
    BigInteger power = BigInteger.ONE;
    for (int i = 0; i < dimensions.m() * dimensions.n(); i++) {
      BigInteger factor = proof.y().multiply(BigInteger.valueOf(i)).add(power).subtract(proof.z());
      product = product.multiply(factor).mod(ORDER);
      power = power.multiply(proof.x()).mod(ORDER);
    }
    return product;
  }

  private void verifyBaseMask(BayerGrothProof proof) {
    Base base = proof.base();
    requireOpening("base.mask", foldMask(proof, 0), List.of(base.kM()), base.kMr());
  }

  private void verifyBaseOpening(BayerGrothProof proof) {
    Base base = proof.base();
    int l = dimensions.l();
    int n = dimensions.n();
    List<BigInteger> fPrime = computeBlockFactors(proof.rounds(), true);
    for (int j = 0; j < l; j++) {
      ECPoint sum = Group.CURVE.getInfinity();
      for (int k = 0; k < fPrime.size(); k++) {
        sum = sum.add(proof.cB().get(k * l + j).multiply(fPrime.get(k)));
      }
      requireOpening(
          "base.opening",
          base.cF().get(j).add(sum.multiply(base.v())),
          base.kF().subList(j * n, (j + 1) * n),
          base.kFr().get(j));
    }
  }

  private void verifyListSum(BayerGrothProof proof, Ciphertexts w, Ciphertexts wPrime) {
    Base base = proof.base();
    List<BigInteger> f = computeBlockFactors(proof.rounds(), false);
    int blockSize = base.kF().size();
    List<BigInteger> s =
        IntStream.range(0, dimensions.ballotCount())
            .mapToObj(i -> f.get(i / blockSize).multiply(base.kF().get(i % blockSize)).mod(ORDER))
            .toList();
    List<BigInteger> xPowers = listPowers(proof.x(), dimensions.ballotCount());
    // Every bit of block 0 is 0, so f_0 is U.
    BigInteger vU = base.v().multiply(f.getFirst()).mod(ORDER);
    requireEqual(
        "list.sum",
        sumProducts(s, wPrime.firstPoints())
            .subtract(sumProducts(xPowers, w.firstPoints()).multiply(vU)),
        foldMask(proof, 1).subtract(GENERATOR.multiply(base.kTau())));
    requireEqual(
        "list.sum",
        sumProducts(s, wPrime.secondPoints())
            .subtract(sumProducts(xPowers, w.secondPoints()).multiply(vU)),
        foldMask(proof, 2)
            .subtract(GENERATOR.multiply(base.kM()))
            .subtract(electionKey.multiply(base.kTau())));
  }

  /** Returns {@code cN + v·cM} for index 0, and the two points of {@code F + v·C} for 1 and 2. */
  private static ECPoint foldMask(BayerGrothProof proof, int index) {
    ECPoint sum = Group.CURVE.getInfinity();
    for (Round round : proof.rounds()) {
      sum =
          evaluatePolynomial(
              List.of(round.low().get(index), sum, round.high().get(index)), round.u());
    }
    return proof.base().masks().get(index).add(sum.multiply(proof.base().v()));
  }

  /** Returns, for each block, the product of the challenges of the rounds whose bit is as given. */
  private static List<BigInteger> computeBlockFactors(List<Round> rounds, boolean isBitSet) {
    List<BigInteger> factors = new ArrayList<>();
    for (int k = 0; k < 1 << rounds.size(); k++) {
      BigInteger factor = BigInteger.ONE;
      for (int i = 0; i < rounds.size(); i++) {
        if (BigInteger.valueOf(k).testBit(rounds.size() - 1 - i) == isBitSet) {
          factor = factor.multiply(rounds.get(i).u()).mod(ORDER);
        }
      }
      factors.add(factor);
    }
    return factors;
  }

  private static ECPoint evaluatePolynomial(List<ECPoint> coefficients, BigInteger argument) {
    return sumProducts(listPowers(argument, coefficients.size()), coefficients);
  }

  private static List<BigInteger> listPowers(BigInteger base, int count) {
    return Stream.iterate(BigInteger.ONE, power -> power.multiply(base).mod(ORDER))
        .limit(count)
        .toList();
  }

  private void requireOpening(
      String check, ECPoint commitment, List<BigInteger> vector, BigInteger randomness) {
    requireEqual(
        check,
        commitment,
        GENERATOR.multiply(randomness).add(sumProducts(vector, h.subList(0, vector.size()))));
  }

  private Ciphertexts decodeList(String check, byte[] records) {
    if (records.length != 2L * Group.POINT_SIZE * dimensions.ballotCount()) {
      throw new IllegalArgumentException(check);
    }
    return decodeBlob(check, () -> Ciphertexts.decode(records));
  }

  private static <T> T decodeBlob(String check, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(check, exception);
    }
  }
}
