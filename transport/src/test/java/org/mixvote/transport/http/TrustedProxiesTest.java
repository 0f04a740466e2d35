package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.transport.http.TestListener.createNodeOptions;
import static org.mixvote.transport.http.TestListener.requestHead;
import static org.mixvote.transport.http.TestListener.sendText;

import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.admission.TrustedProxies;

@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have one loopback address")
@Timeout(120)
class TrustedProxiesTest {
  @AutoClose private final TestListener server = new TestListener();
  private final CompletableFuture<ClientId> client = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      X_FORWARDED_FOR | 127.5.0.1 | X-Forwarded-For: 203.0.113.9, 192.0.2.1, 127.5.0.2 | 192.0.2.1
      X_FORWARDED_FOR | 127.5.0.1 | X-Forwarded-For: 2001:db8::1 | 2001:db8::1
      X_FORWARDED_FOR | 127.5.0.1 | X-Forwarded-For: 192.0.2.1:4711 | 192.0.2.1
      X_FORWARDED_FOR | 127.6.0.1 | X-Forwarded-For: 192.0.2.1 | 127.6.0.1
      FORWARDED | 127.5.0.1 | Forwarded: for="x, proto=https;For="[2001:db8::1]:4711" | 2001:db8::1
      FORWARDED | 127.5.0.1 | Forwarded: for=203.0.113.9, for=192.0.2.1;by=_a | 192.0.2.1
      FORWARDED | 127.5.0.1 | Forwarded: for=192.0.2.1;host="a,for=203.0.113.9" | 192.0.2.1
      FORWARDED | 127.5.0.1 | Forwarded: host="a;for=203.0.113.9";for=192.0.2.1 | 192.0.2.1
      FORWARDED | 127.5.0.1 | Forwarded: for=192.0.2.1;host="a,for=203.0.113.9;\\"\\\\" | 192.0.2.1
      FORWARDED | 127.5.0.1 | Forwarded: for=192.0.2.1;proto=https;host="a"b" | 192.0.2.1
      PROXY_PROTOCOL | 127.6.0.1 | X-Forwarded-For: 192.0.2.1 | 127.6.0.1
      """)
  void clientIsTheLastUntrustedHop(
      TrustedProxies.Header kind, String source, String header, String expected)
      throws IOException {
    startListener(new HttpServerOptions(), kind);
    requestHead(server.connectSocket(source), "GET /client", header);
    assertThat(client).isCompletedWithValue(ClientId.ofAddress(InetAddress.ofLiteral(expected)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Forwarded: for=192.0.2.1", "X-Forwarded-For: 192.0.2.1, unknown"})
  void ignoresAddressesThatAClientCanForge(String header) throws IOException {
    startListener(new HttpServerOptions(), TrustedProxies.Header.X_FORWARDED_FOR);
    requestHead(server.connectSocket("127.5.0.1"), "GET /client", header);
    assertThat(client.resultNow())
        .isNotEqualTo(ClientId.ofAddress(InetAddress.ofLiteral("192.0.2.1")));
  }

  @Test
  @ExpectedToFail("an unescaped quote in host hides the for parameter")
  void ignoresAnUnescapedQuoteInHost() throws IOException {
    startListener(new HttpServerOptions(), TrustedProxies.Header.FORWARDED);
    String header = "Forwarded: by=_a;for=192.0.2.1;host=\"a\"b\"";
    requestHead(server.connectSocket("127.5.0.1"), "GET /client", header);
    assertThat(client).isCompletedWithValue(ClientId.ofAddress(InetAddress.ofLiteral("192.0.2.1")));
  }

  @Test
  void readsTheProxyProtocolBeforeTlsOnlyFromATrustedProxy() throws Exception {
    startListener(createNodeOptions(), TrustedProxies.Header.PROXY_PROTOCOL);
    String header = "PROXY TCP4 192.0.2.1 192.0.2.2 4711 443\r\n";

    assertThatThrownBy(() -> requestAfterHeader("127.6.0.1", header))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> requestAfterHeader("127.5.0.1", "PROXY TCP4 192.0.2.1\r\n"))
        .isInstanceOf(IOException.class);
    requestAfterHeader("127.5.0.1", header);
    assertThat(client).isCompletedWithValue(ClientId.ofAddress(InetAddress.ofLiteral("192.0.2.1")));
  }

  @Test
  void refusesMalformedNetworks() {
    for (String network : List.of("proxy.example", "192.0.2.0/33", "192.0.2.0/", "")) {
      assertThatThrownBy(
              () -> TrustedProxies.parse(List.of(network), TrustedProxies.Header.FORWARDED))
          .hasMessageContaining("\"" + network + "\" is not an IP address");
    }
  }

  private void requestAfterHeader(String source, String header) throws Exception {
    Socket socket = server.connectSocket(source);
    sendText(socket, header);
    requestHead(server.startTls(socket, 0), "GET /client");
  }

  private void startListener(HttpServerOptions options, TrustedProxies.Header header) {
    server.router.addGet(
        "/client",
        new RequestLimit("client", 1),
        request -> {
          client.complete(request.getClientId());
          return CompletableFuture.completedFuture(Response.ofNoContent());
        });
    server.startListener(
        options.setClientAuth(ClientAuth.NONE),
        TrustedProxies.parse(List.of("127.5.0.0/16", "2001:db8:5::1"), header));
  }
}
