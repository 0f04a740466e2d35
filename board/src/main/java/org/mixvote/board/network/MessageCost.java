package org.mixvote.board.network;

import java.util.IntSummaryStatistics;
import java.util.stream.Stream;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.EntryBatch;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.PreparedRoundChange;
import org.mixvote.board.message.Preview;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.Entry;

/** Measures the memory and the decoding time of a message, in bytes. */
final class MessageCost {
  /** An entry's objects and its hash cost as much as this many bytes of content. */
  private static final int ENTRY_OVERHEAD_BYTE_COUNT = 256;

  private static final int MINIMUM_ENCODED_ENTRY_BYTE_COUNT = 3;

  private MessageCost() {}

  /**
   * Returns an upper bound on the cost of any frame, which may name a block of previewed entries.
   */
  static long computeUpperBound(int frameByteCount) {
    long entryCount =
        Math.min(
            frameByteCount / MINIMUM_ENCODED_ENTRY_BYTE_COUNT + EntryBatch.MAXIMUM_ENTRY_COUNT,
            BlockResponse.MAXIMUM_ENTRY_COUNT);
    return entryCount * ENTRY_OVERHEAD_BYTE_COUNT + frameByteCount + EntryBatch.MAXIMUM_BYTE_COUNT;
  }

  static long computeCost(Message message, int frameByteCount) {
    IntSummaryStatistics sizes =
        streamEntries(message).mapToInt(Entry::getByteCount).summaryStatistics();
    return Math.max(frameByteCount, sizes.getSum()) + sizes.getCount() * ENTRY_OVERHEAD_BYTE_COUNT;
  }

  private static Stream<Entry> streamEntries(Message message) {
    return switch (message) {
      case Forward forward -> forward.entries().stream();
      case Preview preview -> preview.entries().stream();
      case Proposal proposal -> proposal.block().getEntries().stream();
      case PreparedRoundChange change -> change.prepared().block().getEntries().stream();
      case BlockResponse response ->
          response.blocks().stream().flatMap(decided -> decided.block().getEntries().stream());
      default -> Stream.empty();
    };
  }
}
