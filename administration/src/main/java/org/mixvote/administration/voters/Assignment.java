package org.mixvote.administration.voters;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/** Who has which roll index, as one keyed tag of id and name for each index. It names nobody. */
public final class Assignment {
  public static final int TAG_BYTE_COUNT = Long.BYTES;

  private final byte[] tags;

  Assignment(byte[] tags) {
    this.tags = tags;
  }

  public static Assignment decode(ByteReader reader, int rollSize) {
    return new Assignment(reader.readBytes(rollSize * TAG_BYTE_COUNT));
  }

  public void encode(ByteWriter writer) {
    writer.writeBytes(tags);
  }

  public Hash computeHash() {
    return Hash.compute(ByteWriter.withLabel("mixvote/v1/assignment").toBytes(), tags);
  }

  /** Returns the roll indexes of the voters that {@code other} has at no index. */
  public BitSet findVotersAbsentFrom(Assignment other) {
    long[] otherTags = other.sortTags();
    long[] ownTags = toLongs();
    BitSet rollIndexes = new BitSet();
    for (int rollIndex = 0; rollIndex < ownTags.length; rollIndex++) {
      rollIndexes.set(rollIndex, Arrays.binarySearch(otherTags, ownTags[rollIndex]) < 0);
    }
    return rollIndexes;
  }

  long[] sortTags() {
    long[] values = toLongs();
    Arrays.parallelSort(values);
    return values;
  }

  private long[] toLongs() {
    long[] values = new long[tags.length / TAG_BYTE_COUNT];
    ByteBuffer.wrap(tags).asLongBuffer().get(values);
    return values;
  }
}
