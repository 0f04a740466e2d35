package org.mixvote.board.runtime;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.message.Message;
import org.mixvote.board.network.PeerListener;
import org.mixvote.board.state.Entry;

/** The inputs of the consensus thread: a bounded queue for each source, served in rotation. */
final class Inbox implements PeerListener {
  private static final int QUEUE_BYTE_COUNT = 16 << 20;

  /** Added to each input's size, so that the byte limit also bounds the number of small inputs. */
  private static final int OVERHEAD_BYTE_COUNT = 256;

  private static final int PEER_INPUT_COUNT_PER_STEP = 4;
  private static final int SUBMISSION_COUNT_PER_STEP = 512;

  /**
   * A board's only replica delays no peer's message, and under load each of its steps decides a
   * block, so this is the number of entries that share the block's fsyncs.
   */
  private static final int SUBMISSION_COUNT_PER_STEP_WITHOUT_PEERS = 4096;

  private record Input(Consumer<ReplicaCore> action, long byteCount) {}

  private final class InputQueue {
    private final Queue<Input> inputs = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedByteCount = new AtomicLong();

    boolean tryAdd(Consumer<ReplicaCore> action, long contentByteCount) {
      long byteCount = contentByteCount + OVERHEAD_BYTE_COUNT;
      if (queuedByteCount.addAndGet(byteCount) > QUEUE_BYTE_COUNT) {
        queuedByteCount.addAndGet(-byteCount);
        return false;
      }
      inputs.add(new Input(action, byteCount));
      wakeConsumer();
      return true;
    }

    void deliverInputs(ReplicaCore core, int maximumCount) {
      for (int count = 0; count < maximumCount; count++) {
        Input input = inputs.poll();
        if (input == null) {
          return;
        }
        queuedByteCount.addAndGet(-input.byteCount());
        input.action().accept(core);
      }
      wakeConsumer();
    }
  }

  private final Semaphore wakeups = new Semaphore(0);
  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();
  private final InputQueue submissions = new InputQueue();
  private final List<InputQueue> peerQueues;

  Inbox(int replicaCount) {
    peerQueues = Stream.generate(InputQueue::new).limit(replicaCount).toList();
  }

  @Override
  public void onConnected(int peerIndex) {
    peerQueues.get(peerIndex).tryAdd(core -> core.onPeerConnected(peerIndex), 0);
  }

  @Override
  public void onDisconnected(int peerIndex) {
    peerQueues.get(peerIndex).tryAdd(core -> core.onPeerDisconnected(peerIndex), 0);
  }

  /** Drops {@code message} if the peer's queue is full; the protocol tolerates loss. */
  @Override
  public void onMessage(int peerIndex, Message message, long byteCount) {
    peerQueues.get(peerIndex).tryAdd(core -> core.onMessage(peerIndex, message), byteCount);
  }

  /** Returns false if the queue is full. */
  boolean trySubmit(Entry entry) {
    return submissions.tryAdd(core -> core.submitEntry(entry), entry.getByteCount());
  }

  /** Needs no limit: the core bounds the number of its background tasks. */
  void addContinuation(Runnable continuation) {
    continuations.add(continuation);
    wakeConsumer();
  }

  void wakeConsumer() {
    wakeups.release();
  }

  /** Waits up to {@code timeoutMillis} for an input, then delivers a share of each queue. */
  void deliverInputs(ReplicaCore core, long timeoutMillis) throws InterruptedException {
    if (wakeups.tryAcquire(timeoutMillis, TimeUnit.MILLISECONDS)) {
      wakeups.drainPermits();
    }
    while (!continuations.isEmpty()) {
      continuations.remove().run();
    }
    peerQueues.forEach(queue -> queue.deliverInputs(core, PEER_INPUT_COUNT_PER_STEP));
    submissions.deliverInputs(
        core,
        peerQueues.size() == 1
            ? SUBMISSION_COUNT_PER_STEP_WITHOUT_PEERS
            : SUBMISSION_COUNT_PER_STEP);
  }
}
