package org.mixvote.board.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.board.environment.BoardLimits;
import org.mixvote.board.environment.ReplicaSettings;
import org.mixvote.board.message.BlockRequest;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.common.PortAllocator;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;

/** The links of replica 0, with the test as replica 1. */
class PeerLinksTest implements PeerListener {
  private static final PortAllocator PORTS = new PortAllocator();
  private static final int TIMEOUT_SECONDS = 30;
  private static final ReplicaKeys KEYS = new ReplicaKeys(4, "links");
  private static final BoardTimeouts TIMEOUTS = new BoardTimeouts(500, 3_600_000, 5000, 1000);
  private static final Message MEGABYTE_MESSAGE =
      new Forward(false, Collections.nCopies(20, Entry.of(new byte[50_000])));

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final NetClient client =
      vertx.createNetClient(
          new NodeTls(KEYS.getKey(1), KEYS.getIdentity().logId())
              .configureClient(
                  new NetClientOptions().setReceiveBufferSize(1 << 16),
                  KEYS.getKey(0).getVerifyingKey()));
  private final PeerLinks links =
      new PeerLinks(
          new ReplicaSettings(KEYS.getIdentity(), 0, TIMEOUTS, BoardLimits.forTimeouts(TIMEOUTS)),
          this);
  private final Semaphore messages = new Semaphore(0);
  private final Semaphore connections = new Semaphore(0);
  private final CompletableFuture<Void> eventLoopRelease = new CompletableFuture<>();
  private InetSocketAddress address;

  @Override
  public void onConnected(int peerIndex) {
    connections.release();
    eventLoopRelease.join();
  }

  @Override
  public void onDisconnected(int peerIndex) {}

  @Override
  public void onMessage(int peerIndex, Message message, long byteCount) {
    messages.release();
  }

  @BeforeEach
  void startLinks() throws IOException {
    address =
        new InetSocketAddress(InetAddress.ofLiteral(PortAllocator.HOST), PORTS.allocatePort());
    links.start(KEYS.getKey(0), address, _ -> address);
  }

  @AfterEach
  void closeLinks() throws IOException {
    eventLoopRelease.complete(null);
    vertx.close().await();
    links.close();
  }

  @Test
  void deliversEveryMessageThatWasSentWhileTheEventLoopWasBusy() throws InterruptedException {
    BlockingQueue<Message> received = receiveMessages(connectPeer());
    for (int height = 0; height < 1000; height++) {
      links.sendMessage(1, new BlockRequest(height));
    }
    eventLoopRelease.complete(null);

    for (int height = 0; height < 1000; height++) {
      assertThat(received.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .isEqualTo(new BlockRequest(height));
    }
  }

  @Test
  void dropsMessagesOnlyWhileEightMebibytesAreQueued() throws InterruptedException {
    BlockingQueue<Message> received = receiveMessages(connectPeer());
    fillWriteQueue();
    eventLoopRelease.complete(null);

    for (int count = 0; count < 9; count++) {
      assertThat(received.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isInstanceOf(Forward.class);
    }
    links.sendMessage(1, new BlockRequest(0));
    assertThat(received.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isInstanceOf(BlockRequest.class);
  }

  @Test
  void closesAReplacedConnectionWhosePeerDoesNotRead() throws InterruptedException {
    NetSocket replaced = connectPeer().pause().exceptionHandler(_ -> {});
    fillWriteQueue();
    eventLoopRelease.complete(null);
    Semaphore closures = new Semaphore(0);
    // A socket that does not read notices the closure by a failed write.
    Buffer frame = FrameDecoder.encodeFrame(new LinkCodec().encodeMessage(new BlockRequest(0)));
    vertx.setPeriodic(50, _ -> replaced.write(frame).onFailure(_ -> closures.release()));

    connectPeer();

    assertThat(closures.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void throttlesAFloodOfTinyEntriesWithoutLosingAFrame() throws InterruptedException {
    eventLoopRelease.complete(null);
    NetSocket socket = connectPeer();
    Message flood = new Forward(false, Collections.nCopies(8192, Entry.of(new byte[] {100})));
    Buffer frame = FrameDecoder.encodeFrame(new LinkCodec().encodeMessage(flood));
    long startNanos = System.nanoTime();

    for (int count = 0; count < 32; count++) {
      socket.write(frame);
    }

    assertThat(messages.tryAcquire(32, TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  private NetSocket connectPeer() throws InterruptedException {
    NetSocket socket = client.connect(address.getPort(), address.getHostString()).await();
    connections.acquire();
    return socket;
  }

  private void fillWriteQueue() {
    for (int count = 0; count < 12; count++) {
      links.sendMessage(1, MEGABYTE_MESSAGE);
    }
  }

  private static BlockingQueue<Message> receiveMessages(NetSocket socket) {
    BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    LinkCodec codec = new LinkCodec();
    socket.handler(
        new FrameDecoder(frame -> messages.add(codec.decodeMessage(frame)))::acceptBytes);
    return messages;
  }
}
