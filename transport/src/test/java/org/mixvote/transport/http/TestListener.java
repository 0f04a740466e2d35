package org.mixvote.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.ConnectionLimits;
import org.mixvote.transport.admission.TrustedProxies;

/** A listener on loopback, and blocking clients with any source address in 127.0.0.0/8. */
final class TestListener implements AutoCloseable {
  static final List<SigningKey> KEYS = List.of(SigningKey.generate(), SigningKey.generate());
  static final int CONNECTION_COUNT = 12;
  static final int HANDSHAKE_COUNT = 6;
  static final int COUNT_PER_KEY = 3;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  final Vertx vertx = VertxFactory.createVertx(2);
  final Semaphore suspendedRequests = new Semaphore(0);
  final CompletableFuture<Response> suspendedResponse = new CompletableFuture<>();
  final Router router =
      new Router()
          .addGet(
              "/",
              new RequestLimit("empty", 100),
              _ -> CompletableFuture.completedFuture(Response.ofNoContent()))
          .addGet("/suspend", new RequestLimit("suspend", 100), _ -> suspendRequest());
  private final List<Socket> sockets = new ArrayList<>();
  HttpListener listener;

  static HttpServerOptions createNodeOptions() {
    return createTls(0)
        .configureServer(
            new HttpServerOptions(), KEYS.stream().map(SigningKey::getVerifyingKey).toList());
  }

  static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  static void sendRequest(Socket socket, String methodAndPath, String... headers)
      throws IOException {
    sendText(
        socket,
        (methodAndPath + " HTTP/1.1\r\nHost: a\r\n" + String.join("\r\n", headers)).strip()
            + "\r\n\r\n");
  }

  /** Returns the status line and the headers, and leaves the body unread. */
  static String readHead(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new EOFException("the listener closed the connection");
      }
      head.append((char) next);
    }
    return head.toString();
  }

  static String requestHead(Socket socket, String methodAndPath, String... headers)
      throws IOException {
    sendRequest(socket, methodAndPath, headers);
    return readHead(socket);
  }

  CompletableFuture<Response> suspendRequest() {
    suspendedRequests.release();
    return suspendedResponse;
  }

  void startListener(HttpServerOptions options) {
    startListener(options, TrustedProxies.NONE);
  }

  void startListener(HttpServerOptions options, TrustedProxies proxies) {
    ListenerLimits limits =
        new ListenerLimits(
            2,
            new ConnectionLimits(CONNECTION_COUNT, HANDSHAKE_COUNT, COUNT_PER_KEY, TIMEOUT),
            64,
            TIMEOUT);
    listener =
        HttpListener.start(vertx, options.setHost("127.0.0.1").setPort(0), router, limits, proxies)
            .join();
  }

  Socket connectSocket(String sourceAddress) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setSoTimeout(50_000);
    socket.setTcpNoDelay(true);
    socket.bind(new InetSocketAddress(sourceAddress, 0));
    socket.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), listener.getPort()));
    return socket;
  }

  SSLSocket startTls(Socket socket, int keyIndex) throws Exception {
    HttpClientOptions options =
        createTls(keyIndex)
            .configureClient(new HttpClientOptions(), KEYS.getFirst().getVerifyingKey());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        options.getKeyCertOptions().getKeyManagerFactory(vertx).getKeyManagers(),
        options.getTrustOptions().getTrustManagerFactory(vertx).getTrustManagers(),
        null);
    return (SSLSocket)
        context.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true);
  }

  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    closeSockets();
    vertx.close().await();
  }

  private static NodeTls createTls(int keyIndex) {
    return new NodeTls(KEYS.get(keyIndex), Hash.compute(new byte[0]));
  }
}
