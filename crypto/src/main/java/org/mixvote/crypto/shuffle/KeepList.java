package org.mixvote.crypto.shuffle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.verificatum.ByteTreeWriter;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/** Selects the N entries of a permutation commitment of length N0 that a shuffle uses. */
public final class KeepList {
  private final BitSet flags;
  private final int capacity;

  private KeepList(BitSet flags, int capacity) {
    this.flags = flags;
    this.capacity = capacity;
  }

  /** Flags {@code permutation[i]} for each {@code i < ballotCount}. */
  static KeepList fromPermutation(int[] permutation, int ballotCount) {
    // BitSet.set would branch on whether each secret index is the largest so far.
    long[] words = new long[Math.ceilDiv(permutation.length, Long.SIZE)];
    for (int index = 0; index < ballotCount; index++) {
      words[permutation[index] / Long.SIZE] |= 1L << (permutation[index] % Long.SIZE);
    }
    return new KeepList(BitSet.valueOf(words), permutation.length);
  }

  /** Decodes {@code capacity} flags, of which exactly {@code ballotCount} must be set. */
  public static KeepList decode(RecordSource source, int capacity, int ballotCount) {
    RecordLayout.KEEP_LIST.requireLayout(source, capacity);
    BitSet flags = BitSet.valueOf(source.readRecords(0, source.getRecordCount()));
    if (flags.length() > capacity) {
      throw new MalformedDataException(
          "keep list of %s flags sets padding bit %s".formatted(capacity, flags.length() - 1));
    }
    if (flags.cardinality() != ballotCount) {
      throw new MalformedDataException(
          "keep list sets %s flags, expected %s".formatted(flags.cardinality(), ballotCount));
    }
    return new KeepList(flags, capacity);
  }

  /** Returns the flagged entries of {@code u}, in their order. */
  public PointArray shrinkCommitment(PointArray u) {
    return flags.cardinality() == capacity ? u : u.gather(flags.stream().toArray());
  }

  /** Returns N0 scalars: {@code scalars} at the flagged indexes, and zero elsewhere. */
  ScalarArray expandScalars(ScalarArray scalars) {
    if (scalars.size() == capacity) {
      return scalars;
    }
    int[] indexes =
        IntStream.concat(
                flags.stream(), IntStream.range(0, capacity).filter(index -> !flags.get(index)))
            .toArray();
    return ScalarArray.concatenate(
            List.of(scalars, ScalarArray.allocate(capacity - scalars.size())))
        .scatter(indexes);
  }

  /** Returns the permutation of {@code 0..N-1} to which the shrunk commitment commits. */
  int[] shrinkPermutation(int[] permutation) {
    // Ranks by 64-bit word fit the processor's cache, whereas one for each flag would not.
    long[] words = flags.toLongArray();
    int[] wordRanks = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      wordRanks[word + 1] = wordRanks[word] + Long.bitCount(words[word]);
    }
    int[] shrunk = new int[wordRanks[words.length]];
    for (int index = 0; index < shrunk.length; index++) {
      int word = permutation[index] / Long.SIZE;
      long lowerFlags = words[word] & ((1L << (permutation[index] % Long.SIZE)) - 1);
      shrunk[index] = wordRanks[word] + Long.bitCount(lowerFlags);
    }
    return shrunk;
  }

  RecordSource toRecords() {
    RecordLayout layout = RecordLayout.KEEP_LIST;
    byte[] records = Arrays.copyOf(flags.toByteArray(), layout.getRecordCount(capacity));
    return RecordSource.wrap(layout.getRecordSize(), records);
  }

  /** Writes Verificatum's form: one leaf with a byte for each flag. */
  void writeTree(ByteTreeWriter writer) {
    byte[] bytes = new byte[capacity];
    flags.stream().forEach(index -> bytes[index] = 1);
    writer.writeLeaf(bytes);
  }
}
