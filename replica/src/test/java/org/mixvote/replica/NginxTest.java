package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;

import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.receipt.ReceiptCheck;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.participant.Address;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/** Runs the supplied configuration in nginx, with only its ports and directories replaced. */
@EnabledIfEnvironmentVariable(named = "MIXVOTE_NGINX", matches = ".+")
@Timeout(300)
class NginxTest {
  private static final int MAXIMUM_BYTE_COUNT = 1 << 20;
  private static final InetAddress SOURCE_ADDRESS = InetAddress.ofLiteral("127.9.8.7");

  private LocalElection local;
  private Process nginx;
  private Address upstream;
  private URI plainUrl;
  private HttpEndpoint tlsEndpoint;

  @BeforeEach
  @Timeout(120)
  void startNginx(@TempDir Path directory) throws Exception {
    local = new LocalElection(directory, 1);
    upstream = local.getAddresses().replicas().getFirst().publicListener();
    List<Address> addresses = LocalElection.findFreeAddresses(2);
    plainUrl = URI.create("http://" + addresses.getLast());
    Path log = directory.resolve("nginx.log");
    nginx =
        new ProcessBuilder(
                System.getenv("MIXVOTE_NGINX"),
                "-p",
                directory.toString(),
                "-c",
                writeConfiguration(directory, addresses).toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    HttpClientOptions options =
        new HttpClientOptions()
            .setTrustAll(true)
            .setUseAlpn(true)
            .setProtocolVersion(HttpVersion.HTTP_2);
    tlsEndpoint =
        HttpEndpoint.open(
            local.getVertx(), URI.create("https://" + addresses.getFirst()), options, 1);
    while (requestPath("/").handle((_, failure) -> failure instanceof IOException).join()) {
      assertThat(nginx.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(50);
    }
  }

  @AfterEach
  void stopNginx() throws InterruptedException {
    nginx.destroyForcibly().waitFor();
    local.close();
  }

  @Test
  void carriesAnElectionAndKeepsOnlyItsBlobs() throws IOException {
    TestElection election = local.getElection();
    Replica replica = local.startReplica(0);
    local.startMixer();
    VoterClient client =
        VoterClient.connect(local.getVertx(), election.getManifest(), List.of(plainUrl));
    BallotReceipt receipt = LocalElection.saveBallot(client, local.buildBallot(client, 0, 1));
    byte[] closingEntry = election.signReschedule(new Reschedule(0, 0, 0)).toEntry();
    tlsEndpoint.post("/v1/entries", closingEntry, MAXIMUM_BYTE_COUNT, TIMEOUT).join();
    client.waitForOutcome(TIMEOUT).join();
    assertThat(new ReceiptChecker(client).checkReceipts(List.of(receipt), TIMEOUT).join())
        .extracting(ReceiptCheck::status)
        .containsExactly(ReceiptStatus.COUNTED);

    Response manifest = requestPath("/manifest.json").join();
    assertThat(manifest.getBody()).isEqualTo(election.getManifest().toBytes());
    assertThat(manifest.getHeader("strict-transport-security")).isPresent();
    assertThat(requestPath("/v1/status").join().getBody()).startsWith('{');
    List<String> paths =
        List.of(
            "/blob/" + election.getRoll().getReference().id() + "/0",
            "/tile/0/000.p/1",
            "/manifest.json");
    assertThat(paths).extracting(path -> getError(requestPath(path))).containsOnly("none");
    replica.close();
    assertThat(paths)
        .extracting(path -> getError(requestPath(path)))
        .containsExactly("none", "502 unreachable", "502 unreachable");
  }

  @Test
  void letsBrowsersReadItsOwnErrors() throws IOException {
    assertThat(sendPlainRequest("GET /v1/status HTTP/1.0"))
        .contains(
            "HTTP/1.1 502",
            "Strict-Transport-Security",
            "Access-Control-Allow-Origin: *",
            "\"unreachable\"");
    assertThat(sendPlainRequest("POST /v1/entries HTTP/1.0\r\nContent-Length: 1000000"))
        .contains("HTTP/1.1 413", "Access-Control-Allow-Origin: *", "\"body_too_large\"");
  }

  @Test
  void refusesInvalidRequestsWithTheErrorsOfTheApi() throws IOException {
    String padding = "a".repeat(9000);
    assertApiError("GET /" + padding + " HTTP/1.0", 414, "uri_too_long");
    assertApiError("GET / HTTP/1.0\r\nCookie: " + padding, 431, "headers_too_large");
    assertApiError("GET /%zz HTTP/1.0", 400, "malformed");
    assertApiError("GET / HTTP/3.0", 400, "malformed");
    assertApiError("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip", 400, "malformed");
    assertApiError("TRACE / HTTP/1.0\r\nContent-Length: 1000000", 405, "method_not_allowed");
    assertApiError("GET //error HTTP/1.0", 502, "unreachable");
    assertApiError("GET /%2Ferror HTTP/1.0", 502, "unreachable");
  }

  @Test
  void letsBrowsersReadAFailedPrecondition() throws IOException {
    startUpstream(
        "/v1/status",
        _ ->
            CompletableFuture.completedFuture(
                Response.ofBytes(new byte[1]).withHeader("cache-control", "max-age=60")));
    requestPath("/v1/status").join();

    assertApiError("GET /v1/status HTTP/1.0\r\nIf-Match: \"x\"", 412, "precondition_failed");
    assertThat(requestPath("/v1/status").join().getBody()).hasSize(1);
  }

  @Test
  void servesNoExpiredStatusWhileTheReplicaHangs() throws InterruptedException {
    AtomicInteger requestCount = new AtomicInteger();
    startUpstream(
        "/v1/status",
        _ -> {
          byte[] body = {(byte) requestCount.incrementAndGet()};
          return body[0] == 2
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(
                  Response.ofBytes(body).withHeader("cache-control", "max-age=1"));
        });
    requestPath("/v1/status").join();
    while (requestCount.get() < 2) {
      var _ = requestPath("/v1/status");
      Thread.sleep(200);
    }

    assertThat(requestPath("/v1/status").join().getBody()[0]).isGreaterThan((byte) 2);
  }

  @Test
  void asksTheReplicaForTheSignedStatusOnceAtATime() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    startUpstream(
        "/v1/signed-status",
        _ ->
            requestCount.incrementAndGet() > 1
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(
                    Response.ofBytes(new byte[1])
                        .withHeader("cache-control", "public, max-age=2")));
    requestPath("/v1/signed-status").join();
    while (requestCount.get() < 2) {
      var _ = requestPath("/v1/signed-status");
      Thread.sleep(200);
    }

    for (int watcher = 0; watcher < 100; watcher++) {
      assertThat(sendPlainRequest("GET /v1/signed-status?" + watcher + " HTTP/1.0"))
          .startsWith("HTTP/1.1 200");
    }

    assertThat(requestCount).hasValue(2);
  }

  @Test
  void statesTheClientAddressInPlaceOfAForgedOne() throws IOException {
    CompletableFuture<ClientId> client = new CompletableFuture<>();
    startUpstream(
        "/",
        clientId -> {
          client.complete(clientId);
          return CompletableFuture.completedFuture(Response.ofNoContent());
        });

    sendPlainRequest("GET / HTTP/1.0\r\nX-Forwarded-For: 192.0.2.1");

    assertThat(client).isCompletedWithValue(ClientId.ofAddress(SOURCE_ADDRESS));
  }

  private void startUpstream(String path, Function<ClientId, CompletableFuture<Response>> handler) {
    HttpListener.start(
            local.getVertx(),
            new HttpServerOptions().setHost(upstream.host()).setPort(upstream.port()),
            new Router()
                .addGet(
                    path,
                    new RequestLimit("client", 1000),
                    request -> handler.apply(request.getClientId())),
            ListenerLimits.PUBLIC,
            TrustedProxies.parse(List.of("127.0.0.1"), TrustedProxies.Header.X_FORWARDED_FOR))
        .join();
  }

  private void assertApiError(String head, int expectedStatus, String expectedCode)
      throws IOException {
    assertThat(sendPlainRequest(head))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(
            "Content-Type: application/json",
            "Strict-Transport-Security",
            "Access-Control-Allow-Origin: *",
            "{\"error\":\"" + expectedCode + "\"");
  }

  private String sendPlainRequest(String head) throws IOException {
    try (Socket socket =
        new Socket(
            InetAddress.ofLiteral(plainUrl.getHost()), plainUrl.getPort(), SOURCE_ADDRESS, 0)) {
      socket.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private CompletableFuture<Response> requestPath(String path) {
    return tlsEndpoint.get(path, MAXIMUM_BYTE_COUNT, TIMEOUT);
  }

  /** The second listener has no TLS, for the clients that trust only public authorities. */
  private Path writeConfiguration(Path directory, List<Address> addresses) throws Exception {
    PublicCertificate certificate = TestCertificates.createCertificate(directory);
    String site =
        Files.readString(Path.of("../deploy/nginx/mixvote.conf"))
            .replace("listen 443", "listen " + addresses.getFirst())
            .replace("listen [::]:443 ssl http2", "listen " + addresses.getLast())
            .replace("127.0.0.1:8080", upstream.toString())
            .replace("/var/lib/nginx", directory.toString())
            .replace("/etc/mixvote/fullchain.pem", certificate.certificateChainFile().toString())
            .replace("/etc/mixvote/privkey.pem", certificate.privateKeyFile().toString());
    return Files.writeString(
        directory.resolve("nginx.conf"),
        """
        daemon off; master_process off; pid nginx.pid; error_log stderr;
        events {}
        http {
          access_log off;
          client_body_temp_path body; proxy_temp_path proxy;
          fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
          %s
        }
        """
            .formatted(site));
  }
}
