package org.mixvote.crypto.elgamal;

import java.util.Objects;
import org.mixvote.crypto.records.ArrivalReader;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** A list that holds no decoded point. */
record EncodedList(RecordSource records) implements ListHandle {
  @Override
  public int size() {
    return records.getRecordCount() / 2;
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    RecordLayout.CIPHERTEXT_LIST.requireLayout(records, size());
    Objects.checkFromToIndex(range.from(), range.to(), size());
    PointArray points = PointArray.allocate(range.size());
    RecordCodec.decodeSegment(
        records, range.from() + (component == Component.FIRST ? 0 : size()), points);
    return points;
  }

  @Override
  public void forEachBatch(BatchConsumer consumer) {
    RecordLayout.CIPHERTEXT_LIST.requireLayout(records, size());
    ArrivalReader.decodeRecords(records, (range, bytes) -> decodeBatch(range, bytes, consumer));
  }

  private void decodeBatch(IndexRange range, byte[] bytes, BatchConsumer consumer) {
    PointArray points = PointArray.allocate(range.size());
    RecordCodec.locateErrors(range.from(), () -> points.decode(bytes, 0, Point.BYTE_COUNT));
    for (Component component : Component.values()) {
      int firstRecord = component == Component.FIRST ? 0 : size();
      IndexRange part = range.intersect(new IndexRange(firstRecord, firstRecord + size()));
      if (part.size() > 0) {
        consumer.acceptBatch(
            component, part.addOffset(-firstRecord), part.addOffset(-range.from()).slice(points));
      }
    }
  }

  @Override
  public RecordSource toRecords() {
    return records;
  }
}
