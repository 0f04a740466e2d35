package org.mixvote.transport.http;

import java.time.Duration;
import org.mixvote.transport.admission.ConnectionLimits;
import org.mixvote.transport.admission.DescriptorBudget;

/**
 * Resource limits of one listener.
 *
 * @param eventLoopCount event loops that serve its connections
 * @param maximumTransferCount request and response bodies in transfer
 * @param transferTimeout time for a client to send or receive one body
 */
public record ListenerLimits(
    int eventLoopCount,
    ConnectionLimits connections,
    int maximumTransferCount,
    Duration transferTimeout) {
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** Twice the estimated size of a connection whose TLS and HTTP buffers are full. */
  private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;

  /** Twice the largest headers and public request body. */
  private static final int HEAP_BYTES_PER_TRANSFER = 32 << 10;

  /** A node replaces these connection limits with those of its own budget. */
  private static final DescriptorBudget DEFAULT_BUDGET =
      new DescriptorBudget(DescriptorBudget.RECOMMENDED_DESCRIPTOR_LIMIT, 1);

  public static final ListenerLimits PUBLIC =
      new ListenerLimits(
          Math.min(PROCESSOR_COUNT, 16),
          DEFAULT_BUDGET.getPublicLimits(),
          16_384,
          Duration.ofSeconds(30));
  public static final ListenerLimits NODE =
      new ListenerLimits(
          Math.clamp(PROCESSOR_COUNT / 4, 1, 2),
          DEFAULT_BUDGET.getNodeLimits(),
          4096,
          Duration.ofSeconds(60));
  public static final ListenerLimits ADMIN =
      new ListenerLimits(1, DescriptorBudget.ADMIN_LIMITS, 64, Duration.ofSeconds(30));

  /** Returns the public limits that this process's descriptors and heap allow. */
  public static ListenerLimits createPublic(int trusteeCount) {
    return PUBLIC
        .withConnections(DescriptorBudget.ofProcess(trusteeCount).getPublicLimits())
        .fitToHeap(Runtime.getRuntime().maxMemory());
  }

  /** Returns these limits, reduced so that clients cannot fill a heap of {@code heapByteCount}. */
  public ListenerLimits fitToHeap(long heapByteCount) {
    int count =
        Math.clamp(heapByteCount / HEAP_BYTES_PER_CONNECTION, 2, connections.maximumCount());
    return new ListenerLimits(
        eventLoopCount,
        new ConnectionLimits(
            count,
            Math.min(connections.maximumHandshakeCount(), count / 2),
            connections.maximumCountPerKey(),
            connections.idleTimeout()),
        Math.clamp(heapByteCount / HEAP_BYTES_PER_TRANSFER, 1, maximumTransferCount),
        transferTimeout);
  }

  public ListenerLimits withConnections(ConnectionLimits limits) {
    return new ListenerLimits(eventLoopCount, limits, maximumTransferCount, transferTimeout);
  }
}
