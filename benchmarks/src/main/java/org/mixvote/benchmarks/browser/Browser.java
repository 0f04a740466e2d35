package org.mixvote.benchmarks.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
   * @param requiredStatementCount f + 1 for the real number of replicas
   * @param sendsProxyHeader whether a PROXY header names the address. On loopback it is bound
   * @param carrierFraction the fraction of browsers that share two /24 networks
   */
  record Servers(
      List<InetSocketAddress> replicas,
      List<InetSocketAddress> pageHosts,
      List<InetSocketAddress> statusHosts,
      int requiredStatementCount,
      boolean sendsProxyHeader,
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

  /**
   * Returns the addresses of the page's host name, in random order. Each replica has its own name,
   * and other hosts share one.
   */
  List<Origin> choosePageHosts(List<Origin> replicaOrigins) {
    List<InetSocketAddress> hosts = servers.pageHosts();
    if (!hosts.isEmpty() && servers.replicas().containsAll(hosts)) {
      int index = ThreadLocalRandom.current().nextInt(hosts.size());
      boolean isEveryReplica = hosts.equals(servers.replicas());
      return List.of(
          replicaOrigins.get(
              isEveryReplica ? index : servers.replicas().indexOf(hosts.get(index))));
    }
    List<Origin> origins = createOrigins(hosts);
    Collections.shuffle(origins, ThreadLocalRandom.current());
    return origins;
  }

  private Origin createOrigin(List<InetSocketAddress> addresses, int index) {
    InetSocketAddress address = addresses.get(index);
    String host = formatHost(index - addresses.indexOf(address));
    if (address.getAddress().isLoopbackAddress()) {
      InetSocketAddress source = new InetSocketAddress(InetAddress.ofLiteral("127." + host), 0);
      return new Origin(loop, metrics, address, Optional.of(source), new byte[0]);
    }
    // The source is in the reserved range 240.0.0.0/4, and no packet uses it.
    String proxyHeader = "PROXY TCP4 240." + host + " 241.0.0.1 50000 443\r\n";
    return new Origin(
        loop,
        metrics,
        address,
        Optional.empty(),
        servers.sendsProxyHeader() && servers.replicas().contains(address)
            ? proxyHeader.getBytes(US_ASCII)
            : new byte[0]);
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

  /** Returns the last three bytes of this browser's address, in one of 65,000 networks. */
  private String formatHost(int aliasIndex) {
    int bits = clientAddress + aliasIndex * 0x9e3779b9;
    String network =
        isBehindCarrier
            ? "1." + (clientAddress >>> 31)
            : (2 + (bits >>> 16) % 253) + "." + ((bits >> 8) & 255);
    return network + "." + (bits & 255);
  }
}
