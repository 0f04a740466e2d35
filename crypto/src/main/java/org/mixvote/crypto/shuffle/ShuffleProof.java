package org.mixvote.crypto.shuffle;

import java.util.function.Consumer;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.verificatum.ByteTreeWriter;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** The constant-size part of a commitment-consistent proof of a shuffle (CCPoS). */
public record ShuffleProof(Point aPrime, Ciphertext bPrime, Scalar kA, Scalar kB) {
  public void encode(ByteWriter writer) {
    aPrime.encode(writer);
    bPrime.encode(writer);
    kA.encode(writer);
    kB.encode(writer);
  }

  public static ShuffleProof decode(ByteReader reader) {
    return new ShuffleProof(
        Point.decode(reader),
        Ciphertext.decode(reader),
        Scalar.decode(reader),
        Scalar.decode(reader));
  }

  /** Returns the terms of the three equations that are not sums over a list. */
  ProofSums computeConstantTerms(Point publicKey) {
    return new ProofSums(
        aPrime.subtract(Point.multiplyGenerator(kA)),
        bPrime.first().add(Point.multiplyGenerator(kB)),
        bPrime.second().add(publicKey.multiplyVariableTime(kB)));
  }

  /** Returns the content {@code node(A', B')}, which the challenge hashes. */
  static Consumer<ByteTreeWriter> createCommitmentTree(Point aPrime, Ciphertext bPrime) {
    return writer -> writer.writeNodeHeader(2).writePoint(aPrime).writeCiphertext(bPrime);
  }
}
