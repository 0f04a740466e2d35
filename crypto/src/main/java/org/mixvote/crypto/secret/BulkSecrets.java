package org.mixvote.crypto.secret;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Parallelism;
import org.mixvote.math.ScalarArray;

/**
 * Expands a seed into lists of secrets. The results depend on nothing else, the thread count and
 * the JDK's own generators included: a restarted trustee must reproduce them exactly.
 */
public final class BulkSecrets {
  /** Three AES blocks, which leave a bias of 2^-128 after reduction mod q. */
  private static final int SCALAR_DRAW_SIZE = 48;

  private static final int DRAWS_PER_BUFFER = 1024;
  private static final int MINIMUM_DRAWS_PER_KEYSTREAM = 8192;

  private BulkSecrets() {}

  public static ScalarArray deriveScalars(SecretSeed parent, String purpose, int count) {
    ScalarArray scalars = ScalarArray.allocate(count);
    fillScalars(parent, purpose, scalars);
    return scalars;
  }

  /** Like {@link #deriveScalars}, into an existing array. */
  public static void fillScalars(SecretSeed parent, String purpose, ScalarArray scalars) {
    SecretSeed seed = parent.deriveSeed(purpose);
    Parallelism.forEachRange(
        scalars.size(),
        MINIMUM_DRAWS_PER_KEYSTREAM,
        (from, to) -> {
          Consumer<byte[]> keystream = seed.openKeystream((long) from * SCALAR_DRAW_SIZE);
          byte[] draws = new byte[Math.min(to - from, DRAWS_PER_BUFFER) * SCALAR_DRAW_SIZE];
          for (IndexRange range : IndexRange.split(to - from, DRAWS_PER_BUFFER)) {
            keystream.accept(draws);
            range
                .slice(scalars.slice(from, to))
                .fillFromBits(draws, 0, SCALAR_DRAW_SIZE * Byte.SIZE);
          }
        });
  }

  /** Returns a uniform permutation of {@code 0..size-1}: Fisher-Yates with rejection sampling. */
  public static int[] derivePermutation(SecretSeed parent, String purpose, int size) {
    Consumer<byte[]> keystream = parent.deriveSeed(purpose).openKeystream(0);
    int[] permutation = new int[size];
    byte[] buffer = new byte[DRAWS_PER_BUFFER * Integer.BYTES];
    int[] draws = new int[DRAWS_PER_BUFFER];
    int index = 1;
    while (index < size) {
      keystream.accept(buffer);
      ByteBuffer.wrap(buffer).asIntBuffer().get(draws);
      // In a loop of their own, the swaps' cache misses overlap.
      int swapCount = selectSwapIndexes(draws, index, size);
      for (int swap = 0; swap < swapCount; swap++) {
        permutation[index] = permutation[draws[swap]];
        permutation[draws[swap]] = index++;
      }
    }
    return permutation;
  }

  /**
   * Moves the swap indexes for {@code firstIndex} and up to the start of {@code draws}, and counts
   * them.
   */
  private static int selectSwapIndexes(int[] draws, int firstIndex, int size) {
    int index = firstIndex;
    for (int position = 0; position < draws.length && index < size; position++) {
      int swapIndex = draws[position] >>> Integer.numberOfLeadingZeros(index);
      draws[index - firstIndex] = swapIndex;
      // A draw above the index is discarded. A branch on that would be unpredictable.
      index += ~(index - swapIndex) >>> (Integer.SIZE - 1);
    }
    return index - firstIndex;
  }
}
