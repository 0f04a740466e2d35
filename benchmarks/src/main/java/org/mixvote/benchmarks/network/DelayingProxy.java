package org.mixvote.benchmarks.network;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Forwards one loopback port to another, with the round trip and the rate of a link that all
 * connections share. A connection's first bytes take one more round trip. It does not model slow
 * start or loss.
 */
public final class DelayingProxy {
  private static final int BLOCK_BYTE_COUNT = 1 << 16;
  private static final int QUEUED_BLOCK_COUNT = 64;

  /** The payload of a full Ethernet frame, with TCP timestamps. */
  private static final double PAYLOAD_FRACTION = 1448.0 / 1538;

  /** {@code bytes} is empty at the end of a stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Block(byte[] bytes, long arrivalNanos) {}

  /** One direction of the link. */
  private static final class Link {
    private final long delayNanos;
    private final double nanosPerByte;
    private long idleNanos = System.nanoTime();

    Link(long delayNanos, double nanosPerByte) {
      this.delayNanos = delayNanos;
      this.nanosPerByte = nanosPerByte;
    }

    /** Returns when {@code byteCount} bytes that are sent now arrive. */
    synchronized long reserveTime(int byteCount) {
      idleNanos = Math.max(idleNanos, System.nanoTime()) + (long) (byteCount * nanosPerByte);
      return idleNanos + delayNanos;
    }
  }

  private DelayingProxy() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 4) {
      System.err.println("usage: DelayingProxy LISTEN_PORT TARGET_PORT ROUND_TRIP_MS RATE_MBPS");
      System.exit(2);
    }
    int targetPort = Integer.parseInt(arguments[1]);
    Duration roundTrip = Duration.ofMillis(Long.parseLong(arguments[2]));
    double nanosPerByte = 8e3 / Double.parseDouble(arguments[3]) / PAYLOAD_FRACTION;
    Link uplink = new Link(roundTrip.toNanos() / 2, nanosPerByte);
    Link downlink = new Link(roundTrip.toNanos() / 2, nanosPerByte);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(Integer.parseInt(arguments[0]), 1024, loopback)) {
      while (true) {
        Socket client = listener.accept();
        Thread.ofPlatform()
            .start(() -> serveConnection(client, targetPort, roundTrip, uplink, downlink));
      }
    }
  }

  private static void serveConnection(
      Socket client, int targetPort, Duration roundTrip, Link uplink, Link downlink) {
    try (client;
        Socket server = new Socket(client.getLocalAddress(), targetPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.sleep(roundTrip);
      Thread requests = Thread.ofPlatform().start(() -> forwardStream(client, server, uplink));
      forwardStream(server, client, downlink);
      requests.join();
    } catch (IOException | InterruptedException exception) {
      System.err.println("a connection failed: " + exception);
    }
  }

  private static void forwardStream(Socket source, Socket target, Link link) {
    BlockingQueue<Block> blocks = new ArrayBlockingQueue<>(QUEUED_BLOCK_COUNT);
    Thread reader = Thread.ofPlatform().start(() -> readBlocks(source, blocks, link));
    try {
      OutputStream output = target.getOutputStream();
      for (Block block = blocks.take(); block.bytes().length > 0; block = blocks.take()) {
        Thread.sleep(Duration.ofNanos(block.arrivalNanos() - System.nanoTime()));
        output.write(block.bytes());
      }
      target.shutdownOutput();
    } catch (IOException | InterruptedException _) {
      reader.interrupt();
    }
  }

  private static void readBlocks(Socket source, BlockingQueue<Block> blocks, Link link) {
    byte[] buffer = new byte[BLOCK_BYTE_COUNT];
    try {
      try {
        InputStream input = source.getInputStream();
        for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
          blocks.put(new Block(Arrays.copyOf(buffer, count), link.reserveTime(count)));
        }
      } catch (IOException _) {
        // A reset ends the stream like a close.
      }
      blocks.put(new Block(new byte[0], 0));
    } catch (InterruptedException _) {
      // The target has closed its connection.
    }
  }
}
