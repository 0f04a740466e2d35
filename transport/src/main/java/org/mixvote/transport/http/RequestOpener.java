package org.mixvote.transport.http;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.ProxyType;
import io.vertx.core.net.SocketAddress;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.resolution.AddressSelector;

/** Obtains the connections of an {@link HttpEndpoint}'s requests. Confined to its context. */
final class RequestOpener {
  private final Context context;
  private final HttpClientAgent client;
  private final @Nullable ProxyOptions proxy;
  private @Nullable AddressSelector selector;

  RequestOpener(Context context, HttpClientAgent client, @Nullable ProxyOptions proxy) {
    this.context = context;
    this.client = client;
    this.proxy = proxy;
  }

  /**
   * Returns the unsent request. Each connection attempt needs the consent of {@code attemptFilter}.
   */
  Future<HttpClientRequest> openRequest(
      RequestOptions options, Predicate<SocketAddress> attemptFilter) {
    selector =
        AddressSelector.reuseOrCreate(
            selector,
            context,
            proxy == null ? options.getHost() : proxy.getHost(),
            proxy == null ? options.getPort() : proxy.getPort());
    return selector.openConnection(
        address ->
            attemptFilter.test(address)
                ? client.request(routeRequest(options, address))
                : Future.failedFuture("the request was abandoned"));
  }

  /** Reports that a request to {@code address} got no response. */
  void reportFailure(@Nullable SocketAddress address) {
    if (selector != null && address != null) {
      selector.reportFailure(address);
    }
  }

  /** Names the proxy without its credentials, for an error message. */
  String describeProxy() {
    return proxy == null ? "" : " through the proxy " + proxy.getHost() + ":" + proxy.getPort();
  }

  private RequestOptions routeRequest(RequestOptions options, SocketAddress address) {
    if (proxy == null) {
      return options.setServer(address);
    }
    // Vert.x verifies the certificate of an HTTPS proxy against the host in these options.
    return options.setProxyOptions(
        proxy.getType() == ProxyType.HTTPS
            ? proxy
            : new ProxyOptions(proxy).setHost(address.host()));
  }
}
