package org.mixvote.board.network;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import org.mixvote.board.environment.TokenBucket;
import org.mixvote.board.message.Message;
import org.mixvote.common.MalformedDataException;

/**
 * The receiving side of one connection. It decodes a frame only once the peer's budget covers the
 * most that the frame can cost, and then refunds the difference. Not thread-safe.
 */
final class LinkReader {
  /** A peer's budget across all its connections: about 64,000 ballots or 4,000 frames a second. */
  static final int BUDGET_BYTE_COUNT_PER_SECOND = 32 << 20;

  /** Each frame costs a step of the consensus thread. */
  private static final int FRAME_OVERHEAD_BYTE_COUNT = 8 << 10;

  private final Queue<byte[]> frames = new ArrayDeque<>();
  private final FrameDecoder frameDecoder = new FrameDecoder(frames::add);
  private final LinkCodec codec = new LinkCodec();
  private final TokenBucket budget;
  private final ObjLongConsumer<Message> consumer;

  /** Creates a reader that passes each message and its cost to {@code consumer}. */
  LinkReader(TokenBucket budget, ObjLongConsumer<Message> consumer) {
    this.budget = budget;
    this.consumer = consumer;
  }

  /**
   * Adds {@code bytes}, and decodes the frames that the budget covers. If it returns false, the
   * caller must stop reading, and call it later with an empty buffer.
   *
   * @throws MalformedDataException for an invalid frame, which is charged in full
   */
  boolean tryDecodeAll(Buffer bytes, long nowMillis) {
    frameDecoder.acceptBytes(bytes);
    while (!frames.isEmpty()) {
      long maximumCost = MessageCost.computeUpperBound(frames.element().length);
      if (!budget.tryAcquire(maximumCost + FRAME_OVERHEAD_BYTE_COUNT, nowMillis)) {
        return false;
      }
      byte[] frame = frames.remove();
      Message message = codec.decodeMessage(frame);
      long cost = MessageCost.computeCost(message, frame.length);
      budget.release(maximumCost - cost);
      consumer.accept(message, cost);
    }
    return true;
  }
}
