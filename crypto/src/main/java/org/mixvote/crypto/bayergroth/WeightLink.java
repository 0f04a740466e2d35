package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.math.Scalar;

/** A link of the hash chain from which the weights of merged equations derive (section 6). */
record WeightLink(Hash hash) {
  static final WeightLink ZERO = new WeightLink(Hash.fromBytes(new byte[Hash.BYTE_COUNT]));

  static WeightLink generateSecret() {
    return new WeightLink(Hash.generateNonce());
  }

  WeightLink appendStep(StepStatement statement, Hash proofId) {
    return new WeightLink(
        ByteWriter.withLabel("mixvote/v1/bg-link")
            .writeHash(hash)
            .writeHash(statement.computeHash())
            .writeHash(proofId)
            .toHash());
  }

  Scalar deriveGamma() {
    return deriveWeight(0);
  }

  List<Scalar> deriveOpeningWeights(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(this::deriveWeight).toList();
  }

  @Override
  public String toString() {
    return "WeightLink[redacted]";
  }

  private Scalar deriveWeight(int index) {
    return Transcript.expandState(
        ByteWriter.withLabel("mixvote/v1/bg-weight").writeHash(hash).writeUint32(index).toHash());
  }
}
