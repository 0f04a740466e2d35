package org.mixvote.client.board;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.mixvote.transport.Futures;

/**
 * Limits concurrent chunk transfers to those that the link completes in time. Without a limit they
 * share a slow link equally, all time out together, and none ever completes. Thread-safe.
 *
 * <p>The window starts at one transfer, also after an idle period. A fast transfer enlarges it by
 * one, and a slow one halves it.
 */
public final class TransferWindow {
  private static final int MAXIMUM_SIZE = 64;

  /** Blocks until one chunk has been sent or received. */
  @FunctionalInterface
  public interface Transfer {
    byte[] transferChunk() throws IOException;
  }

  private final long targetNanos;
  private final LongSupplier clockNanos;
  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private final Condition transferEnd = lock.newCondition();
  private int size = 1;
  private int activeCount;
  private long lastEndNanos;

  /** A transfer is slow above {@code targetDuration}, and fast below half of it. */
  public TransferWindow(Duration targetDuration) {
    this(targetDuration, System::nanoTime);
  }

  TransferWindow(Duration targetDuration, LongSupplier clockNanos) {
    this.targetNanos = targetDuration.toNanos();
    this.clockNanos = clockNanos;
  }

  /** Runs {@code transfer} once the window has room, and returns its result. */
  public byte[] runTransfer(Transfer transfer) throws IOException {
    awaitRoom();
    long startNanos = clockNanos.getAsLong();
    boolean hasSucceeded = false;
    try {
      byte[] result = transfer.transferChunk();
      hasSucceeded = true;
      return result;
    } finally {
      recordEnd(startNanos, hasSucceeded);
    }
  }

  /** Returns the size of a window after one of its transfers has ended. */
  static int adaptSize(int size, long durationNanos, long targetNanos, boolean hasSucceeded) {
    if (durationNanos > targetNanos) {
      return Math.max(1, size / 2);
    }
    return hasSucceeded && durationNanos < targetNanos / 2 ? size + 1 : size;
  }

  private void awaitRoom() throws InterruptedIOException {
    lock.lock();
    try {
      if (activeCount == 0 && clockNanos.getAsLong() - lastEndNanos > targetNanos) {
        size = 1;
      }
      while (activeCount >= size) {
        transferEnd.await();
      }
      activeCount++;
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    } finally {
      lock.unlock();
    }
  }

  private void recordEnd(long startNanos, boolean hasSucceeded) {
    lock.lock();
    try {
      lastEndNanos = clockNanos.getAsLong();
      size =
          Math.min(
              adaptSize(size, lastEndNanos - startNanos, targetNanos, hasSucceeded), MAXIMUM_SIZE);
      activeCount--;
      transferEnd.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
