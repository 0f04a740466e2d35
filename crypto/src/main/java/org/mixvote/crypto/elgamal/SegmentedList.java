package org.mixvote.crypto.elgamal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;
import org.mixvote.math.PointArray;

/**
 * A decoded list in arrays of at most 64 MiB. Unlike one array, they need no large contiguous part
 * of the heap, and allocating one does not delay a safepoint noticeably. A read within a segment is
 * a view, and any other read is a copy.
 */
public final class SegmentedList implements ListHandle {

  private final int size;
  private final int segmentSize;
  private final List<PointArray> firstSegments;
  private final List<PointArray> secondSegments;

  private SegmentedList(RecordSource records, int maximumSegmentSize) {
    size = records.getRecordCount() / 2;
    RecordLayout.CIPHERTEXT_LIST.requireLayout(records, size);
    segmentSize = Math.ceilDiv(size, Math.ceilDiv(size, maximumSegmentSize));
    firstSegments = readSegments(records, 0);
    secondSegments = readSegments(records, size);
  }

  /** Like {@link CiphertextList#decode}, in the segments that a Bayer-Groth verifier reads. */
  public static ListHandle decode(RecordSource records) {
    return decode(records, IndexRange.MAXIMUM_SEGMENT_SIZE);
  }

  static ListHandle decode(RecordSource records, int maximumSegmentSize) {
    return records.getRecordCount() / 2 <= maximumSegmentSize
        ? CiphertextList.decode(records)
        : new SegmentedList(records, maximumSegmentSize);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    Objects.checkFromToIndex(range.from(), range.to(), size);
    List<PointArray> segments = component == Component.FIRST ? firstSegments : secondSegments;
    List<PointArray> parts = new ArrayList<>();
    for (int from = range.from(); from < range.to(); from += parts.getLast().size()) {
      int offset = from % segmentSize;
      int count = Math.min(range.to() - from, segmentSize - offset);
      parts.add(segments.get(from / segmentSize).slice(offset, offset + count));
    }
    return parts.size() == 1 ? parts.getFirst() : PointArray.concatenate(parts);
  }

  @Override
  public void requireWellFormed() {}

  /** Clearing an array takes one thread, so a worker does that while the previous one is filled. */
  private List<PointArray> readSegments(RecordSource records, int firstIndex) {
    List<IndexRange> ranges = IndexRange.split(size, segmentSize);
    PointArray[] segments = new PointArray[ranges.size()];
    segments[0] = PointArray.allocate(segmentSize);
    for (int index = 0; index < segments.length; index++) {
      int current = index;
      Parallelism.runConcurrently(
          () -> {
            if (current + 1 < segments.length) {
              segments[current + 1] = PointArray.allocate(ranges.get(current + 1).size());
            }
          },
          () ->
              RecordCodec.decodeSegment(
                  records, firstIndex + ranges.get(current).from(), segments[current]));
    }
    return List.of(segments);
  }
}
