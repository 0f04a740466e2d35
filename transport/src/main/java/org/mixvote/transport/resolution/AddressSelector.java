package org.mixvote.transport.resolution;

import io.netty.util.NetUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxInternals;

/**
 * Selects the address at which one host and port are reached; Vert.x would try only the first. It
 * keeps an address until a connection to it fails or the name loses it, and also while the name
 * does not resolve. Lookups run on other threads, and delay only the first connection and the one
 * after a failure. Confined to one context.
 */
public final class AddressSelector {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final long FAILOVER_TIMEOUT_MILLIS = 500;

  /** A lookup would pin the carrier of a virtual thread. */
  private static final Executor LOOKUP_EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("resolver-", 0).factory());

  @FunctionalInterface
  interface Resolver {
    List<InetAddress> resolveHost(String host) throws UnknownHostException;
  }

  private final Context context;
  private final String host;
  private final int port;
  private final Resolver resolver;
  private final boolean isLiteral;
  private @Nullable SocketAddress selected;
  private @Nullable Future<SocketAddress> pendingLookup;
  private boolean hasFailed;
  private long lookupNanos;

  public AddressSelector(Context context, String host, int port) {
    this(context, host, port, SystemResolver::resolveHost);
  }

  AddressSelector(Context context, String host, int port, Resolver resolver) {
    this.context = context;
    this.host = host;
    this.port = port;
    this.resolver = resolver;
    isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    selected = isLiteral ? SocketAddress.inetSocketAddress(port, host) : null;
  }

  /**
   * Returns {@code previous} if it is for {@code host} and {@code port}, or else a new selector.
   */
  public static AddressSelector reuseOrCreate(
      @Nullable AddressSelector previous, Context context, String host, int port) {
    return previous != null && previous.host.equals(host) && previous.port == port
        ? previous
        : new AddressSelector(context, host, port);
  }

  /**
   * Calls {@code connector} with the selected address. If that fails, and a new lookup selects
   * another address, it calls {@code connector} once more.
   */
  public <T> Future<T> openConnection(Function<SocketAddress, Future<T>> connector) {
    if (selected == null) {
      return startLookup().compose(address -> connectWithFailover(address, connector));
    }
    if (isLiteral) {
      return connector.apply(selected);
    }
    SocketAddress address = selected;
    if (hasFailed && pendingLookup == null) {
      return replaceAddress(address).compose(next -> connectWithFailover(next, connector));
    }
    if (System.nanoTime() - lookupNanos > REFRESH_INTERVAL.toNanos()) {
      var _ = startLookup();
    }
    return connectWithFailover(address, connector);
  }

  /** Makes the next connection test the addresses, because {@code address} has not answered. */
  public void reportFailure(SocketAddress address) {
    hasFailed |= address.equals(selected);
  }

  private <T> Future<T> connectWithFailover(
      SocketAddress address, Function<SocketAddress, Future<T>> connector) {
    return connector
        .apply(address)
        .recover(
            failure ->
                replaceAddress(address)
                    .compose(
                        next ->
                            next.equals(address)
                                ? Future.failedFuture(failure)
                                : connector.apply(next)));
  }

  /** A slow lookup continues in the background, so that a refusal is still reported quickly. */
  private Future<SocketAddress> replaceAddress(SocketAddress failedAddress) {
    if (selected != null && !selected.equals(failedAddress)) {
      return Future.succeededFuture(selected);
    }
    hasFailed = true;
    Promise<SocketAddress> replacement = Promise.promise();
    long timerId =
        context
            .owner()
            .setTimer(FAILOVER_TIMEOUT_MILLIS, _ -> replacement.tryComplete(failedAddress));
    startLookup()
        .otherwise(failedAddress)
        .onSuccess(
            address -> {
              context.owner().cancelTimer(timerId);
              replacement.tryComplete(address);
            });
    return replacement.future();
  }

  private Future<SocketAddress> startLookup() {
    if (pendingLookup != null) {
      return pendingLookup;
    }
    SocketAddress previous = selected;
    boolean testsPrevious = hasFailed;
    hasFailed = false;
    CompletableFuture<SocketAddress> task =
        Futures.callAsync(() -> selectAddress(previous, testsPrevious), LOOKUP_EXECUTOR);
    VertxInternals.failOnClose(context.owner(), task);
    Future<SocketAddress> lookup =
        Future.fromCompletionStage(task, context)
            .recover(failure -> Future.failedFuture(Futures.unwrap(failure)))
            .andThen(
                result -> {
                  pendingLookup = null;
                  lookupNanos = System.nanoTime();
                  selected = result.succeeded() ? result.result() : previous;
                  // A failure that was reported during the lookup concerns the previous address.
                  hasFailed &= Objects.equals(selected, previous);
                });
    pendingLookup = lookup.isComplete() ? null : lookup;
    return lookup;
  }

  private SocketAddress selectAddress(@Nullable SocketAddress previous, boolean testsPrevious)
      throws IOException {
    List<InetAddress> addresses = new ArrayList<>(resolver.resolveHost(host));
    int previousIndex = addresses.stream().map(this::convertAddress).toList().indexOf(previous);
    // A failed address is tested last: a port forwarder accepts connections for a dead server.
    Collections.rotate(addresses, testsPrevious ? -previousIndex - 1 : -Math.max(0, previousIndex));
    return convertAddress(
        addresses.size() == 1 || (previousIndex >= 0 && !testsPrevious)
            ? addresses.getFirst()
            : ConnectionRace.findReachableAddress(addresses, port).orElse(addresses.getFirst()));
  }

  /** Vert.x would resolve the name in an {@code InetSocketAddress} again. */
  private SocketAddress convertAddress(InetAddress address) {
    String literal = NetUtil.toAddressString(address);
    return SocketAddress.inetSocketAddress(
        port, address instanceof Inet6Address ? "[" + literal + "]" : literal);
  }
}
