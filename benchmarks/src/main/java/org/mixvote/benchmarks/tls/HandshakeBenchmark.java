package org.mixvote.benchmarks.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PfxOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.VertxInternals;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/**
 * Measures full TLS 1.3 handshakes with X25519 on the public listener, each with one HTTP/1.1
 * request and the close. The clients run in the same process, on BoringSSL and other event loops.
 */
public final class HandshakeBenchmark {
  private static final String HOST = "127.0.0.1";
  private static final String KEY_STORE_PASSWORD = "benchmark";

  private final Set<Long> serverThreadIds = ConcurrentHashMap.newKeySet();
  private final LongAdder successCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  private HandshakeBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 6 || !List.of("jdk", "native").contains(arguments[0])) {
      System.err.println("usage: jdk|native EC|RSA KEY_BITS EVENT_LOOPS CLIENTS SECONDS");
      System.exit(2);
    }
    System.setProperty("jdk.tls.namedGroups", "x25519,secp256r1");
    System.setProperty("io.netty.handler.ssl.openssl.sessionCacheClient", "false");
    HttpServerOptions options =
        new HttpServerOptions()
            .setHost(HOST)
            .setPort(0)
            .setSsl(true)
            .setSslEngineOptions(
                arguments[0].equals("jdk") ? new JdkSSLEngineOptions() : new OpenSSLEngineOptions())
            .setKeyCertOptions(generateCertificate(arguments[1], arguments[2]));
    int eventLoopCount = Integer.parseInt(arguments[3]);
    int clientCount = Integer.parseInt(arguments[4]);
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[5]));

    HandshakeBenchmark benchmark = new HandshakeBenchmark();
    HttpListener listener = benchmark.startListener(options, eventLoopCount);
    benchmark.startClients(listener.getPort(), 2 * eventLoopCount, clientCount);
    for (String phase : List.of("cold", "warm")) {
      System.out.println(
          String.join(" ", arguments) + " " + phase + ": " + benchmark.measurePhase(duration));
    }
    System.exit(benchmark.successCount.sum() > 0 ? 0 : 1);
  }

  private static PfxOptions generateCertificate(String algorithm, String bitCount)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("handshake-benchmark");
    Path file = directory.resolve("key.p12");
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            "-genkeypair",
            "-keyalg",
            algorithm,
            "-keysize",
            bitCount,
            "-dname",
            "CN=benchmark",
            "-storepass",
            KEY_STORE_PASSWORD,
            "-keystore",
            file.toString())
        .inheritIO()
        .start()
        .waitFor();
    Buffer keyStore = Buffer.buffer(Files.readAllBytes(file));
    Files.delete(file);
    Files.delete(directory);
    return new PfxOptions().setValue(keyStore).setPassword(KEY_STORE_PASSWORD);
  }

  private HttpListener startListener(HttpServerOptions options, int eventLoopCount) {
    Router router =
        new Router()
            .addGet(
                "/",
                new RequestLimit("benchmark", eventLoopCount),
                _ -> {
                  serverThreadIds.add(Thread.currentThread().threadId());
                  return CompletableFuture.completedFuture(Response.ofNoContent());
                });
    ListenerLimits defaults = ListenerLimits.PUBLIC;
    ListenerLimits limits =
        new ListenerLimits(
            eventLoopCount,
            defaults.connections(),
            defaults.maximumTransferCount(),
            defaults.transferTimeout());
    return HttpListener.start(VertxFactory.createVertx(eventLoopCount), options, router, limits)
        .join();
  }

  private void startClients(int port, int eventLoopCount, int clientCount) {
    Vertx vertx = VertxFactory.createVertx(eventLoopCount);
    // A reset leaves no port in TIME_WAIT.
    NetClient client =
        vertx.createNetClient(
            new NetClientOptions()
                .setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setTrustAll(true)
                .setHostnameVerificationAlgorithm("")
                .setSoLinger(0));
    for (int index = 0; index < clientCount; index++) {
      connectRepeatedly(VertxInternals.createEventLoopContext(vertx), client, port);
    }
  }

  private void connectRepeatedly(Context context, NetClient client, int port) {
    context.runOnContext(
        _ ->
            client
                .connect(port, HOST)
                .compose(HandshakeBenchmark::sendRequest)
                .onComplete(
                    result -> {
                      (result.succeeded() && result.result().startsWith("HTTP/1.1 204")
                              ? successCount
                              : failureCount)
                          .increment();
                      connectRepeatedly(context, client, port);
                    }));
  }

  private static Future<String> sendRequest(NetSocket socket) {
    Promise<String> response = Promise.promise();
    socket
        .handler(bytes -> response.tryComplete(bytes.toString(UTF_8)))
        .exceptionHandler(response::tryFail)
        .closeHandler(_ -> response.tryFail("the listener closed the connection"))
        .write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
    return response.future().onComplete(_ -> socket.close());
  }

  private String measurePhase(Duration duration) throws InterruptedException {
    successCount.reset();
    failureCount.reset();
    long startNanos = System.nanoTime();
    long startCpuNanos = sumServerCpuNanos();
    Thread.sleep(duration);
    double count = successCount.doubleValue();
    return String.format(
        Locale.ROOT,
        "%.0f handshakes/s, %.0f us of server CPU each, %d refused or failed",
        count * 1e9 / (System.nanoTime() - startNanos),
        (sumServerCpuNanos() - startCpuNanos) / 1e3 / count,
        failureCount.sum());
  }

  private long sumServerCpuNanos() {
    return serverThreadIds.stream()
        .mapToLong(ManagementFactory.getThreadMXBean()::getThreadCpuTime)
        .sum();
  }
}
