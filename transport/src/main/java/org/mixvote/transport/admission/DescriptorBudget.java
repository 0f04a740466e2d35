package org.mixvote.transport.admission;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Divides a node's file descriptors among its listeners, so that all of them together leave a
 * reserve for storage and for outgoing connections.
 */
public record DescriptorBudget(long descriptorLimit, int trusteeCount) {
  public static final ConnectionLimits ADMIN_LIMITS =
      new ConnectionLimits(32, 32, 32, Duration.ofSeconds(40));

  /** The limit of the supplied systemd units, which gives every listener its largest size. */
  public static final long RECOMMENDED_DESCRIPTOR_LIMIT = 131_072;

  /** The relay's 16 connections to a peer, and those for the board, probes and checkpoints. */
  private static final int CONNECTION_COUNT_PER_PEER = 24;

  private static final int MINIMUM_PUBLIC_CONNECTION_COUNT = 64;

  public static DescriptorBudget ofProcess(int trusteeCount) {
    return new DescriptorBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : RECOMMENDED_DESCRIPTOR_LIMIT,
        trusteeCount);
  }

  public ConnectionLimits getPublicLimits() {
    int count =
        Math.clamp(
            ConnectionLimits.computeMaximumCount(countPublicDescriptors()),
            MINIMUM_PUBLIC_CONNECTION_COUNT,
            50_000);
    return new ConnectionLimits(count, Math.min(count / 2, 8192), count, Duration.ofSeconds(40));
  }

  /** Every trustee's quota is available whatever the other trustees and the handshakes hold. */
  public ConnectionLimits getNodeLimits() {
    int countPerKey = Math.clamp(descriptorLimit / 4 / trusteeCount, CONNECTION_COUNT_PER_PEER, 64);
    int handshakeCount = Math.clamp(descriptorLimit / 8, 64, 4096);
    return new ConnectionLimits(
        trusteeCount * countPerKey + handshakeCount,
        handshakeCount,
        countPerKey,
        Duration.ofMinutes(2));
  }

  /** A replica's link replaces its previous one, and detects a silent peer itself. */
  public ConnectionLimits getConsensusLimits() {
    int handshakeCount = Math.clamp(descriptorLimit / 64, 32, 1024);
    return new ConnectionLimits(
        2 * trusteeCount + handshakeCount, handshakeCount, 2, Duration.ZERO);
  }

  /** Returns whether the reserve remains with every listener at its smallest size. */
  public boolean isSufficient(boolean isReplica) {
    return isReplica
        ? ConnectionLimits.computeMaximumCount(countPublicDescriptors())
            >= MINIMUM_PUBLIC_CONNECTION_COUNT
        : countTrusteeDescriptors() <= descriptorLimit;
  }

  public void requireSufficientLimit(boolean isReplica) throws IOException {
    if (!isSufficient(isReplica)) {
      throw new IOException(
          "the limit of %s open files is too low for an election with %s trustees: raise 'ulimit -n', preferably to %s"
              .formatted(descriptorLimit, trusteeCount, RECOMMENDED_DESCRIPTOR_LIMIT));
    }
  }

  private long countTrusteeDescriptors() {
    int fileReserveCount = Math.clamp(descriptorLimit / 8, 256, 4096);
    return fileReserveCount
        + (long) trusteeCount * CONNECTION_COUNT_PER_PEER
        + getNodeLimits().countDescriptors()
        + ADMIN_LIMITS.countDescriptors();
  }

  private long countPublicDescriptors() {
    return descriptorLimit - countTrusteeDescriptors() - getConsensusLimits().countDescriptors();
  }
}
