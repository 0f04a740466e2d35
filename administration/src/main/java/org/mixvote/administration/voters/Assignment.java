package org.mixvote.administration.voters;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.commons.io.IOUtils;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;

/** Who has which roll index, as one keyed tag of id and name for each index. It names nobody. */
public final class Assignment {
  public static final int TAG_BYTE_COUNT = Long.BYTES;

  /** The JDK copies each read or write through a native buffer of its size. */
  private static final int BLOCK_BYTE_COUNT = 1 << 20;

  private final byte[] tags;

  Assignment(byte[] tags) {
    this.tags = tags;
  }

  public static Assignment readTags(InputStream input, int rollSize) throws IOException {
    byte[] tags = new byte[Math.multiplyExact(rollSize, TAG_BYTE_COUNT)];
    for (IndexRange block : IndexRange.split(tags.length, BLOCK_BYTE_COUNT)) {
      IOUtils.readFully(input, tags, block.from(), block.size());
    }
    return new Assignment(tags);
  }

  public void writeTags(OutputStream output) throws IOException {
    for (IndexRange block : IndexRange.split(tags.length, BLOCK_BYTE_COUNT)) {
      output.write(tags, block.from(), block.size());
    }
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
