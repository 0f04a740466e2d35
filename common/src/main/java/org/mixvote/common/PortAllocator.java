package org.mixvote.common;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Allocates loopback ports for servers that bind them later, or again after a restart.
 *
 * <p>The ports lie below the ephemeral range, so no outgoing connection takes one. They come in
 * blocks, whose first port stays bound until {@link #close}, which keeps every other allocator on
 * the machine out of the block.
 */
public final class PortAllocator implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 1100;
  private static final int BLOCK_SIZE = 100;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** The default of Linux; that of macOS is higher. */
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;

  /** Fewer blocks than this might not hold one cluster. */
  private static final int MINIMUM_BLOCK_COUNT = 10;

  private final List<ServerSocket> reservations = new ArrayList<>();
  private int nextPort;
  private int blockEndPort;

  /** Returns a free port of {@link #HOST} that no open allocator has returned before. */
  public synchronized int allocatePort() throws IOException {
    while (true) {
      if (nextPort == blockEndPort) {
        ServerSocket reservation = reserveBlock();
        reservations.add(reservation);
        nextPort = reservation.getLocalPort() + 1;
        blockEndPort = reservation.getLocalPort() + BLOCK_SIZE;
      }
      try (ServerSocket socket = bindPort(nextPort++)) {
        return socket.getLocalPort();
      } catch (BindException _) {
        // Another process listens on this port.
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    nextPort = blockEndPort;
    while (!reservations.isEmpty()) {
      reservations.removeLast().close();
    }
  }

  /** Uses the default range if the ephemeral one leaves too few blocks. */
  static int countBlocks(int firstEphemeralPort) {
    int blockCount = (firstEphemeralPort - FIRST_PORT) / BLOCK_SIZE;
    return blockCount >= MINIMUM_BLOCK_COUNT
        ? blockCount
        : countBlocks(DEFAULT_FIRST_EPHEMERAL_PORT);
  }

  private static ServerSocket reserveBlock() throws IOException {
    int blockCount = countBlocks(readFirstEphemeralPort());
    int firstBlockIndex = new SecureRandom().nextInt(blockCount);
    for (int offset = 0; offset < blockCount; offset++) {
      int blockIndex = (firstBlockIndex + offset) % blockCount;
      try {
        return bindPort(FIRST_PORT + blockIndex * BLOCK_SIZE);
      } catch (BindException _) {
        // Another allocator holds this block.
      }
    }
    throw new BindException("all " + blockCount + " blocks of loopback ports are in use");
  }

  private static int readFirstEphemeralPort() throws IOException {
    return Files.isReadable(EPHEMERAL_RANGE_FILE)
        ? Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2)[0])
        : DEFAULT_FIRST_EPHEMERAL_PORT;
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
  }
}
