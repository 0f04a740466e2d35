package org.mixvote.benchmarks.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One person's device: an address, and connections on one event loop, to which it is confined. */
final class Browser {
  final Metrics metrics;
  final Servers servers;

  private final EventLoop loop;
  private final boolean isBehindCarrier;
  private final int clientAddress = ThreadLocalRandom.current().nextInt();

  /**
   * The servers of a phase.
   *
   * @param replicas in the order of their indexes. An address that is listed several times stands
   *     for that many replicas, each of which sees another client address
   * @param pageHosts the hosts of the page, or none to omit its requests
   * @param statusHosts caches of the signed status
   * @param carrierFraction the fraction of browsers that share two /24 networks
   */
  record Servers(
      List<InetSocketAddress> replicas,
      List<InetSocketAddress> pageHosts,
      List<InetSocketAddress> statusHosts,
      boolean sendsProxyHeader,
      Optional<InetSocketAddress> sourceAddress,
      double carrierFraction) {
    int getFaultCount() {
      return (replicas.size() - 1) / 3;
    }
  }

  Browser(EventLoop loop, Metrics metrics, Servers servers) {
    this.loop = loop;
    this.metrics = metrics;
    this.servers = servers;
    isBehindCarrier = ThreadLocalRandom.current().nextDouble() < servers.carrierFraction();
  }

  /** Returns a new origin for each of {@code addresses}. */
  List<Origin> createOrigins(List<InetSocketAddress> addresses) {
    List<Origin> origins = new ArrayList<>();
    for (int index = 0; index < addresses.size(); index++) {
      origins.add(createOrigin(addresses, index));
    }
    return origins;
  }

  Origin createOrigin(List<InetSocketAddress> addresses, int index) {
    InetSocketAddress address = addresses.get(index);
    boolean hasProxyHeader = servers.sendsProxyHeader() && servers.replicas().contains(address);
    return new Origin(
        loop,
        metrics,
        address,
        servers.sourceAddress(),
        hasProxyHeader ? encodeProxyHeader(index - addresses.indexOf(address)) : new byte[0]);
  }

  Future<?> scheduleTask(Duration delay, Runnable task) {
    return loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Completes with the time at which it was due, and records how late the generator is. */
  CompletableFuture<Long> sleepFor(Duration duration) {
    long dueNanos = System.nanoTime() + duration.toNanos();
    CompletableFuture<Long> result = new CompletableFuture<>();
    var _ =
        scheduleTask(
            duration,
            () -> {
              metrics.recordLatency("scheduling_lag", dueNanos);
              result.complete(dueNanos);
            });
    return result;
  }

  /** Fails {@code future} unless it completes within {@code timeout}, and returns it. */
  <T> CompletableFuture<T> limitDuration(CompletableFuture<T> future, Duration timeout) {
    Future<?> timer =
        scheduleTask(timeout, () -> future.completeExceptionally(new Exchange.Failure("timeout")));
    var _ = future.whenComplete((_, _) -> timer.cancel(false));
    return future;
  }

  /** Returns a successful response, within {@code timeout}. */
  CompletableFuture<Exchange> fetchDocument(
      Origin origin, String name, String path, Duration timeout) {
    return limitDuration(origin.sendRequest(name, path, Exchange.NO_BODY), timeout)
        .thenApply(Exchange::requireSuccess);
  }

  /** The source is in the reserved range 240.0.0.0/4, and no packet uses it. */
  private byte[] encodeProxyHeader(int aliasIndex) {
    int bits = clientAddress + aliasIndex * 0x9e3779b9;
    String network =
        isBehindCarrier
            ? "240.0." + (clientAddress >>> 31)
            : (241 + (bits >>> 24) % 14) + "." + (bits >> 16 & 255) + "." + (bits >> 8 & 255);
    return ("PROXY TCP4 " + network + "." + (bits & 255) + " 240.255.0.1 50000 443\r\n")
        .getBytes(US_ASCII);
  }
}
