package org.mixvote.testkit.history.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.mixvote.testkit.history.format.Group.GENERATOR;
import static org.mixvote.testkit.history.format.Group.ORDER;
import static org.mixvote.testkit.history.format.Group.requireEqual;
import static org.mixvote.testkit.history.format.Group.sumPoints;
import static org.mixvote.testkit.history.format.Group.sumProducts;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;

/** Verifies commitments and shuffles, with the symbols of docs/specification/proofs.md. */
public final class TereliusWikstromVerifier {
  private static final String GROUP_DESCRIPTION =
      "com.verificatum.arithm.ECqPGroup(P-256)::00000000020100000020636f6d2e766572696669636174756d"
          + "2e61726974686d2e4543715047726f75700100000005502d323536";

  private final byte[] rho;
  private final List<ECPoint> generators = new ArrayList<>();

  public TereliusWikstromVerifier(byte[] electionId, int rollSize) {
    rho =
        Bytes.computeHash(
            encodeTree(
                List.of(
                    "3.1.0",
                    "mixvote" + Bytes.toHex(electionId) + ".default",
                    100,
                    256,
                    Group.EXPONENT_BIT_COUNT,
                    "SHA-256",
                    GROUP_DESCRIPTION,
                    "SHA-256")));
    byte[] seed = queryOracle("generators");
    for (int index = 0; generators.size() < rollSize; index++) {
      Group.liftCoordinate(Group.drawInteger(seed, 356, index)).ifPresent(generators::add);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code u} is the author's commitment to a
   * permutation.
   */
  public void verifyCommitment(byte[] authorHash, List<ECPoint> u, Fields records, Fields proof) {
    record Link(ECPoint b, ECPoint bPrime, BigInteger kB, BigInteger kE) {}
    List<Link> links =
        records.readElements(
            u.size(),
            link ->
                new Link(link.readPoint(), link.readPoint(), link.readScalar(), link.readScalar()));
    List<ECPoint> b = links.stream().map(Link::b).toList();
    List<ECPoint> bPrime = links.stream().map(Link::bPrime).toList();
    ECPoint aPrime = proof.readPoint();
    ECPoint cPrime = proof.readPoint();
    ECPoint dPrime = proof.readPoint();
    byte[] seed = queryOracle(List.of(GENERATOR, generators, u));
    List<BigInteger> e = Group.drawExponents(seed, u.size());
    BigInteger v =
        Group.reduceHash(queryOracle(List.of(seed, List.of(b, aPrime, bPrime, cPrime, dPrime))));
    List<BigInteger> kE = links.stream().map(Link::kE).toList();
    requireEqual(
        "posc.opening",
        sumProducts(e, u).multiply(v).add(aPrime),
        GENERATOR.multiply(proof.readScalar()).add(sumProducts(kE, generators)));
    List<BigInteger> kB = links.stream().map(Link::kB).toList();
    List<BigInteger> weights = Group.drawExponents(queryOracle(List.of(kB, kE, v)), u.size());
    List<ECPoint> previous = new ArrayList<>(b.subList(0, b.size() - 1));
    previous.addFirst(generators.getFirst());
    BigInteger kBSum =
        multiplyScalars(weights, kB).stream().reduce(BigInteger.ZERO, BigInteger::add);
    requireEqual(
        "posc.chain",
        sumProducts(weights, b).multiply(v).add(sumProducts(weights, bPrime)),
        GENERATOR.multiply(kBSum).add(sumProducts(multiplyScalars(weights, kE), previous)));
    ECPoint c = sumPoints(u).subtract(sumPoints(generators));
    requireEqual("posc.sum", c.multiply(v).add(cPrime), GENERATOR.multiply(proof.readScalar()));
    BigInteger product = e.stream().reduce(BigInteger.ONE, (x, y) -> x.multiply(y).mod(ORDER));
    requireEqual(
        "posc.product",
        b.getLast().subtract(generators.getFirst().multiply(product)).multiply(v).add(dPrime),
        GENERATOR.multiply(proof.readScalar()));
    byte[] context =
        Bytes.computeHash(Bytes.encodeLabel("commitment-authorship"), authorHash, seed);
    if (!SigmaProofs.verifySchnorr(context, c, proof)) {
      throw new IllegalArgumentException("commitment.authorship");
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code output} is a shuffle by {@code u}. */
  public void verifyShuffle(
      List<ECPoint> u,
      ECPoint electionKey,
      Ciphertexts input,
      Ciphertexts output,
      Fields reply,
      Fields proof) {
    List<ECPoint> h = generators.subList(0, u.size());
    List<BigInteger> kE = reply.readElements(u.size(), Fields::readScalar);
    ECPoint aPrime = proof.readPoint();
    List<ECPoint> bPrime = proof.readPoints(2);
    BigInteger kA = proof.readScalar();
    BigInteger kB = proof.readScalar();
    byte[] seed =
        queryOracle(List.of(GENERATOR, h, u, List.of(GENERATOR, electionKey), input, output));
    List<BigInteger> e = Group.drawExponents(seed, u.size());
    BigInteger v = Group.reduceHash(queryOracle(List.of(seed, List.of(aPrime, bPrime))));
    requireEqual(
        "ccpos.opening",
        sumProducts(e, u).multiply(v).add(aPrime),
        GENERATOR.multiply(kA).add(sumProducts(kE, h)));
    requireEqual(
        "ccpos.first_points",
        sumProducts(e, input.firstPoints()).multiply(v).add(bPrime.getFirst()),
        sumProducts(kE, output.firstPoints()).subtract(GENERATOR.multiply(kB)));
    requireEqual(
        "ccpos.second_points",
        sumProducts(e, input.secondPoints()).multiply(v).add(bPrime.getLast()),
        sumProducts(kE, output.secondPoints()).subtract(electionKey.multiply(kB)));
  }

  private static List<BigInteger> multiplyScalars(List<BigInteger> left, List<BigInteger> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> left.get(index).multiply(right.get(index)).mod(ORDER))
        .toList();
  }

  private byte[] queryOracle(Object tree) {
    return Bytes.computeHash(
        Bytes.computeHash(Bytes.encodeInteger(256), rho, encodeTree(tree)), Bytes.encodeInteger(0));
  }

  private static byte[] encodeTree(Object value) {
    return switch (value) {
      case byte[] data -> Bytes.concatenate(new byte[] {1}, Bytes.encodeInteger(data.length), data);
      case String text -> encodeTree(text.getBytes(UTF_8));
      case Integer number -> encodeTree(Bytes.encodeInteger(number));
      case BigInteger number -> encodeTree(BigIntegers.asUnsignedByteArray(33, number));
      case Ciphertexts list -> encodeTree(List.of(list.firstPoints(), list.secondPoints()));
      case ECPoint point when point.isInfinity() ->
          encodeTree(Collections.nCopies(2, Bytes.fromHex("ff".repeat(33))));
      case ECPoint point -> {
        ECPoint affine = point.normalize();
        yield encodeTree(
            List.of(affine.getXCoord().toBigInteger(), affine.getYCoord().toBigInteger()));
      }
      case List<?> children ->
          Bytes.concatenate(
              new byte[1],
              Bytes.encodeInteger(children.size()),
              Bytes.concatenate(
                  children.stream()
                      .map(TereliusWikstromVerifier::encodeTree)
                      .toArray(byte[][]::new)));
      default -> throw new IllegalStateException("no byte tree for " + value.getClass());
    };
  }
}
