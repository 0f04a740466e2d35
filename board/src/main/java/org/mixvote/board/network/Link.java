package org.mixvote.board.network;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.util.concurrent.atomic.AtomicLong;
import org.mixvote.board.message.Message;
import org.mixvote.transport.VertxInternals;

/**
 * The sending side of one connection to a peer, with a write queue bounded in bytes. Thread-safe.
 */
final class Link {
  private static final int WRITE_QUEUE_BYTE_COUNT = 8 << 20;

  /** Added to each frame's size, so that the byte limit also bounds the number of small frames. */
  private static final int OVERHEAD_BYTE_COUNT = 512;

  private final NetSocket socket;
  private final LinkCodec encoder = new LinkCodec();

  /** {@link NetSocket#writeQueueFull} is true once 16 writes of any size await the event loop. */
  private final AtomicLong queuedByteCount = new AtomicLong();

  Link(NetSocket socket) {
    this.socket = socket;
  }

  /** Drops {@code message} if the queue is full. The codec sees exactly the written messages. */
  synchronized void writeMessage(Message message) {
    if (queuedByteCount.get() < WRITE_QUEUE_BYTE_COUNT) {
      Buffer frame = FrameDecoder.encodeFrame(encoder.encodeMessage(message));
      int byteCount = frame.length() + OVERHEAD_BYTE_COUNT;
      queuedByteCount.addAndGet(byteCount);
      socket.write(frame).onComplete(_ -> queuedByteCount.addAndGet(-byteCount));
    }
  }

  /**
   * Closes the connection. {@link NetSocket#close} would wait until the peer has read the queue.
   */
  void abortConnection() {
    socket.handler(_ -> {});
    VertxInternals.abortSocket(socket);
  }
}
