package org.mixvote.crypto.records;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/**
 * Computes once for each distinct point of a list. The plaintexts of a referendum have few, and a
 * list without repetitions costs only one lookup more for each point.
 */
public final class DistinctPoints {
  /** Small enough that a batch of records occupies all cores. */
  private static final int DECODING_BLOCK_SIZE = 1 << 10;

  /** For each point, its position in {@link #distinctIndexes}. */
  private final int[] ranks;

  /** The index of one occurrence of each distinct point. */
  private final int[] distinctIndexes;

  private DistinctPoints(byte[] records, IndexRange range) {
    // String keys keep a lookup logarithmic when voters choose colliding hash codes.
    Map<String, Integer> ranksByEncoding = new HashMap<>();
    int[] indexesByRank = new int[range.size()];
    ranks = new int[range.size()];
    for (int index = range.from(); index < range.to(); index++) {
      String encoding =
          new String(
              records, index * Point.BYTE_COUNT, Point.BYTE_COUNT, StandardCharsets.ISO_8859_1);
      int rank = ranksByEncoding.computeIfAbsent(encoding, _ -> ranksByEncoding.size());
      ranks[index - range.from()] = rank;
      indexesByRank[rank] = index;
    }
    distinctIndexes = Arrays.copyOf(indexesByRank, ranksByEncoding.size());
  }

  /** Returns the result of {@link RecordCodec#decodePoints(RecordSource)}, or throws its error. */
  public static PointArray decodePoints(RecordSource source) {
    PointArray points = PointArray.allocate(source.getRecordCount());
    decodePoints(source, 0, points);
    return points;
  }

  /** Decodes the records in {@code range}. */
  public static PointArray decodePoints(RecordSource source, IndexRange range) {
    PointArray points = PointArray.allocate(range.size());
    RecordCodec.locateErrors(range.from(), () -> decodePoints(source, range.from(), points));
    return points;
  }

  /** Returns the result of {@link PointArray#multiplyVariableTime}. */
  public static PointArray multiplyPoints(PointArray points, Scalar factor) {
    DistinctPoints distinct =
        new DistinctPoints(RecordCodec.compressPoints(points), new IndexRange(0, points.size()));
    return points
        .gather(distinct.distinctIndexes)
        .multiplyVariableTime(factor)
        .gather(distinct.ranks);
  }

  private static void decodePoints(RecordSource source, int firstIndex, PointArray target) {
    source.decodeBatches(
        firstIndex, target.size(), (batch, records) -> decodeBatch(records, batch.slice(target)));
  }

  private static void decodeBatch(byte[] records, PointArray target) {
    List<IndexRange> blocks = IndexRange.split(target.size(), DECODING_BLOCK_SIZE);
    try {
      Parallelism.forEachIndex(
          blocks.size(),
          index -> {
            IndexRange block = blocks.get(index);
            block.slice(target).copyFrom(new DistinctPoints(records, block).decodeRecords(records));
          });
    } catch (MalformedDataException _) {
      // Only this error names the index in the whole list.
      target.decode(records, 0, Point.BYTE_COUNT);
    }
  }

  private PointArray decodeRecords(byte[] records) {
    ByteBuffer distinctRecords = ByteBuffer.allocate(distinctIndexes.length * Point.BYTE_COUNT);
    for (int index : distinctIndexes) {
      distinctRecords.put(records, index * Point.BYTE_COUNT, Point.BYTE_COUNT);
    }
    PointArray points = PointArray.allocate(distinctIndexes.length);
    points.decode(distinctRecords.array(), 0, Point.BYTE_COUNT);
    return points.gather(ranks);
  }
}
