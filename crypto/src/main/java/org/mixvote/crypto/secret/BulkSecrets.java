package org.mixvote.crypto.secret;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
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
    SecretSeed seed = parent.deriveSeed(purpose);
    ScalarArray scalars = ScalarArray.allocate(count);
    Parallelism.forEachRange(
        count,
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
    return scalars;
  }

  /** Returns a uniform permutation of {@code 0..size-1}: Fisher-Yates with rejection sampling. */
  public static int[] derivePermutation(SecretSeed parent, String purpose, int size) {
    Consumer<byte[]> keystream = parent.deriveSeed(purpose).openKeystream(0);
    int[] permutation = new int[size];
    byte[] buffer = new byte[DRAWS_PER_BUFFER * Integer.BYTES];
    int index = 1;
    while (index < size) {
      keystream.accept(buffer);
      IntBuffer draws = ByteBuffer.wrap(buffer).asIntBuffer();
      while (draws.hasRemaining() && index < size) {
        // The branch depends only on whether a draw is discarded, not on the value that is used.
        int swapIndex = draws.get() >>> Integer.numberOfLeadingZeros(index);
        if (swapIndex <= index) {
          permutation[index] = permutation[swapIndex];
          permutation[swapIndex] = index++;
        }
      }
    }
    return permutation;
  }
}
