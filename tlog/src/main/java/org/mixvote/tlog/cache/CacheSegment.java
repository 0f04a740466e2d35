package org.mixvote.tlog.cache;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/**
 * The content of one file of a {@link VerifiedLogCache}.
 *
 * @param batches the entries up to {@code end}, in the lists in which they were appended
 */
public record CacheSegment(Hash startRoot, LogPosition end, List<List<EntrySummary>> batches) {
  static CacheSegment decode(ByteReader reader) {
    return new CacheSegment(
        reader.readHash(),
        LogPosition.decode(reader),
        reader.readList(Integer.MAX_VALUE, CacheSegment::decodeBatch));
  }

  void encode(ByteWriter writer) {
    end.encode(writer.writeHash(startRoot));
    writer.writeList(batches, CacheSegment::encodeBatch);
  }

  private static void encodeBatch(ByteWriter writer, List<EntrySummary> batch) {
    ByteWriter summaries = new ByteWriter();
    batch.forEach(summary -> summary.encode(summaries));
    writer.writeSizedBytes(summaries.toBytes());
  }

  private static List<EntrySummary> decodeBatch(ByteReader reader) {
    byte[] bytes = reader.readSizedBytes(Integer.MAX_VALUE);
    List<EntrySummary> batch = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; offset = batch.getLast().getEndOffset()) {
      batch.add(EntrySummary.wrapEncoding(bytes, offset));
    }
    return batch;
  }
}
