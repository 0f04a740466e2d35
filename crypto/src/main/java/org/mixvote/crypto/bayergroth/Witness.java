package org.mixvote.crypto.bayergroth;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The secrets of a shuffle, {@code w'_i = w_permutation[i] + Enc(0; factors[i])} for all {@code M}
 * indexes, and the seed from which the masks of its proofs derive.
 */
@SuppressWarnings("ArrayRecordComponent") // Large, and never compared or modified.
record Witness(int[] permutation, ScalarArray factors, SecretSeed seed) {
  private static final int INDEXES_PER_BUFFER = 1 << 14;

  /** Derives the witness from the trustee's seed and {@code context} (section 7). */
  static Witness derive(ProofDimensions dimensions, SecretSeed trusteeSeed, Hash context) {
    SecretSeed shuffleSeed = trusteeSeed.deriveSeed("bg-shuffle", context.toBytes());
    return deriveFactors(
        dimensions,
        shuffleSeed,
        BulkSecrets.derivePermutation(shuffleSeed, "permutation", dimensions.getBallotCount()));
  }

  /** The factors depend on {@code permutation}: equal ones under two permutations reveal both. */
  static Witness deriveFactors(
      ProofDimensions dimensions, SecretSeed shuffleSeed, int[] permutation) {
    // Hashing and clearing take one thread each.
    byte[][] permutationHash = new byte[1][];
    Witness[] padded = new Witness[1];
    Parallelism.runConcurrently(
        () -> permutationHash[0] = hashPermutation(permutation),
        () ->
            padded[0] =
                pad(
                    dimensions,
                    permutation,
                    ScalarArray.allocate(dimensions.getPaddedCount()),
                    shuffleSeed));
    SecretSeed seed = shuffleSeed.deriveSeed("bg-witness", permutationHash[0]);
    ScalarArray factors = padded[0].factors();
    BulkSecrets.fillScalars(seed, "factors", factors.slice(0, permutation.length));
    return new Witness(padded[0].permutation(), factors, seed);
  }

  /** Fixes the indexes beyond {@code permutation}, and gives them the factor 0. */
  static Witness pad(
      ProofDimensions dimensions, int[] permutation, ScalarArray factors, SecretSeed seed) {
    int paddedCount = dimensions.getPaddedCount();
    int[] paddedPermutation =
        permutation.length == paddedCount ? permutation : Arrays.copyOf(permutation, paddedCount);
    for (int index = permutation.length; index < paddedCount; index++) {
      paddedPermutation[index] = index;
    }
    if (factors.size() == paddedCount) {
      return new Witness(paddedPermutation, factors, seed);
    }
    ScalarArray zeros = ScalarArray.allocate(paddedCount - factors.size());
    return new Witness(paddedPermutation, ScalarArray.concatenate(List.of(factors, zeros)), seed);
  }

  /** Returns row {@code k} of {@code a}, whose rows have {@code n} elements. */
  ScalarArray getIndexRow(int k, int n) {
    return ScalarArray.ofIntegers(permutation, k * n, (k + 1) * n);
  }

  /** Returns {@code b_i = x^permutation[i]}. */
  ScalarArray computeExponents(Scalar x) {
    return ScalarArray.ofPowers(x, permutation);
  }

  @Override
  public String toString() {
    return "Witness[redacted]";
  }

  private static byte[] hashPermutation(int[] permutation) {
    MessageDigest digest = Hash.createDigest();
    for (IndexRange range : IndexRange.split(permutation.length, INDEXES_PER_BUFFER)) {
      ByteBuffer buffer = ByteBuffer.allocate(range.size() * Integer.BYTES);
      buffer.asIntBuffer().put(permutation, range.from(), range.size());
      digest.update(buffer.array());
    }
    return digest.digest();
  }
}
