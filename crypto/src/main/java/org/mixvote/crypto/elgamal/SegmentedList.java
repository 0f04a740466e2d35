package org.mixvote.crypto.elgamal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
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

  private SegmentedList(ListHandle source, int maximumSegmentSize) {
    size = source.size();
    segmentSize = Math.ceilDiv(size, Math.ceilDiv(size, maximumSegmentSize));
    firstSegments = readSegments(source, Component.FIRST);
    secondSegments = readSegments(source, Component.SECOND);
  }

  /** Like {@link CiphertextList#decode}, in the segments that a Bayer-Groth verifier reads. */
  public static ListHandle decode(RecordSource records) {
    return decode(records, IndexRange.MAXIMUM_SEGMENT_SIZE);
  }

  static ListHandle decode(RecordSource records, int maximumSegmentSize) {
    ListHandle source = ListHandle.decodeOnDemand(records);
    return source.size() <= maximumSegmentSize
        ? CiphertextList.decode(records)
        : new SegmentedList(source, maximumSegmentSize);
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

  private List<PointArray> readSegments(ListHandle source, Component component) {
    return IndexRange.split(size, segmentSize).stream()
        .map(range -> source.readPoints(component, range))
        .toList();
  }
}
