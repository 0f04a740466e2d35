package org.mixvote.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.http.HttpEndpoint;

class NodeTlsTest {
  private static final String HOST = "127.0.0.1";
  private static final Hash ELECTION_ID = Hash.compute(new byte[1]);

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final SigningKey serverKey = SigningKey.generate();
  private final SigningKey clientKey = SigningKey.generate();
  private final SigningKey otherKey = SigningKey.generate();
  private final Promise<Throwable> serverFailure = Promise.promise();

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void httpServerSeesTheClientKey() {
    assertThat(requestOwnKey(clientKey, serverKey).await())
        .isEqualTo(clientKey.getVerifyingKey().toHex());
  }

  @Test
  void serverRefusesAnUnpinnedClient() {
    assertThatThrownBy(() -> requestOwnKey(otherKey, serverKey).await());
    assertThat(serverFailure.future().await())
        .hasStackTraceContaining(otherKey.getVerifyingKey() + " is not a pinned node key");
  }

  @Test
  void clientRefusesAnUnpinnedServer() {
    assertThatThrownBy(() -> requestOwnKey(clientKey, otherKey).await())
        .hasStackTraceContaining(serverKey.getVerifyingKey() + " is not a pinned node key");
  }

  @Test
  void endpointNamesTheReasonOfAFailedHandshake() {
    int port =
        vertx
            .createHttpServer(configureServer(new HttpServerOptions()))
            .requestHandler(_ -> {})
            .listen(0, HOST)
            .await()
            .actualPort();
    try (HttpEndpoint endpoint =
        HttpEndpoint.open(vertx, URI.create("https://" + HOST + ":" + port))) {
      assertThatThrownBy(endpoint.get("/", 100, Duration.ofMinutes(1))::join)
          .hasMessageContaining("unable to find valid certification path");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeOfAnotherElectionIsRefusedWithBothIds(boolean usesHttp2) {
    Hash rehearsalId = Hash.compute(new byte[2]);
    int port =
        vertx
            .createHttpServer(configureServer(new HttpServerOptions().setUseAlpn(true)))
            .requestHandler(request -> request.response().end())
            .exceptionHandler(_ -> {})
            .listen(0, HOST)
            .await()
            .actualPort();
    URI url = URI.create("https://" + HOST + ":" + port);
    HttpClientOptions options =
        new NodeTls(clientKey, rehearsalId)
            .configureClient(new HttpClientOptions(), serverKey.getVerifyingKey());
    try (HttpEndpoint endpoint =
        usesHttp2
            ? HttpEndpoint.openNode(vertx, url, options, 1)
            : HttpEndpoint.open(vertx, url, options, 1)) {
      assertThatThrownBy(endpoint.get("/", 0, Duration.ofMinutes(1))::join)
          .satisfies(
              failure ->
                  assertThat(ElectionMismatchException.findInCauses(failure).orElseThrow())
                      .hasMessage(
                          "the peer runs election %s, expected %s", ELECTION_ID, rehearsalId));
    }
  }

  @Test
  void tcpClientSeesTheServerKeyOverTls13() {
    int port =
        vertx
            .createNetServer(configureServer(new NetServerOptions()))
            .connectHandler(_ -> {})
            .listen(0, HOST)
            .await()
            .actualPort();
    NetClient client =
        vertx.createNetClient(
            new NodeTls(clientKey, ELECTION_ID)
                .configureClient(new NetClientOptions(), serverKey.getVerifyingKey()));
    NetSocket socket = client.connect(port, HOST).await();
    assertThat(socket.sslSession().getProtocol()).isEqualTo("TLSv1.3");
    assertThat(NodeTls.findPeerKey(socket.sslSession())).contains(serverKey.getVerifyingKey());
    client.close().await();
  }

  private <T extends NetServerOptions> T configureServer(T options) {
    return new NodeTls(serverKey, ELECTION_ID)
        .configureServer(options, List.of(clientKey.getVerifyingKey()));
  }

  private Future<String> requestOwnKey(SigningKey ownKey, SigningKey pinnedKey) {
    int port =
        vertx
            .createHttpServer(configureServer(new HttpServerOptions()))
            .exceptionHandler(serverFailure::tryComplete)
            .requestHandler(
                request ->
                    request
                        .response()
                        .end(NodeTls.findPeerKey(request.sslSession()).orElseThrow().toHex()))
            .listen(0, HOST)
            .await()
            .actualPort();
    HttpClient client =
        vertx.createHttpClient(
            new NodeTls(ownKey, ELECTION_ID)
                .configureClient(new HttpClientOptions(), pinnedKey.getVerifyingKey()));
    return client
        .request(HttpMethod.GET, port, HOST, "/")
        .compose(request -> request.send().compose(HttpClientResponse::body))
        .map(body -> body.toString(UTF_8))
        .eventually(client::close);
  }
}
