package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.manifest.Manifest;

class PageCommandTest {
  private static final String PAGE =
      "<meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; connect-src *\">";
  private static final String SERVED_ID = "a".repeat(64);

  @TempDir Path directory;
  private final Set<String> limitedPaths = ConcurrentHashMap.newKeySet();
  private HttpServer host;

  @BeforeEach
  void startHost() throws IOException {
    host = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    Map<String, String> bodies =
        Map.of(
            "/vote/",
            PAGE,
            "/any/",
            PAGE,
            "/any/election.json",
            "{\"format_version\": 1, \"replicas\": []}",
            "/bare/",
            PAGE,
            "/large/",
            PAGE,
            "/large/election.json",
            "{\"election_id\": \"%s\", \"manifest\": \"%s\"}"
                .formatted(SERVED_ID, "\\\"".repeat(Manifest.MAXIMUM_BYTE_COUNT)),
            "/vote/election.json",
            "{\"format_version\": 1, \"election_id\": \"" + SERVED_ID + "\", \"replicas\": []}");
    host.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (limitedPaths.remove(path)) {
              exchange.getResponseHeaders().add("Retry-After", "1");
              exchange.sendResponseHeaders(429, -1);
            } else if (bodies.containsKey(path)) {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(bodies.get(path).getBytes(UTF_8));
            } else {
              exchange.getResponseHeaders().add("Location", path + "/");
              exchange.sendResponseHeaders(bodies.containsKey(path + "/") ? 301 : 404, -1);
            }
          }
        });
    host.start();
  }

  @AfterEach
  void stopHost() {
    host.stop(0);
  }

  @Test
  void namesTheTargetOfARedirect() throws IOException {
    verifyPage("/vote", "").assertFailure(1, "redirects to /vote/");
  }

  @Test
  void waitsForARateLimit() throws IOException {
    limitedPaths.addAll(Set.of("/vote/", "/vote/election.json"));

    verifyPage("/vote/", " --election-id " + SERVED_ID).assertSuccess();
    assertThat(limitedPaths).isEmpty();
  }

  @Test
  void showsAndComparesTheHostsElectionId() throws IOException {
    assertThat(verifyPage("/vote/", "").assertSuccess().output()).contains(SERVED_ID);
    verifyPage("/vote/", " --election-id " + SERVED_ID).assertSuccess();
    verifyPage("/vote/", " --election-id " + "b".repeat(64)).assertFailure(1, SERVED_ID);
  }

  @Test
  void readsTheConfigurationOfTheLargestManifest() throws IOException {
    verifyPage("/large/", " --election-id " + SERVED_ID).assertSuccess();
  }

  @Test
  void hostWithoutAnElectionMatchesNoElectionId() throws IOException {
    assertThat(verifyPage("/bare/", "").assertSuccess().output()).contains("no election.json");
    verifyPage("/bare/", " --election-id " + SERVED_ID).assertFailure(1, "no election.json");
  }

  @Test
  void hostMayLeaveTheElectionIdToTheLetters() throws IOException {
    verifyPage("/any/", "").assertSuccess();
    verifyPage("/any/", " --election-id " + SERVED_ID).assertFailure(1, "with an election_id");
  }

  private CommandResult verifyPage(String path, String options) throws IOException {
    return runCommand(
        "page verify ? --voting-page ?" + options,
        "http://127.0.0.1:" + host.getAddress().getPort() + path,
        Files.writeString(directory.resolve("index.html"), PAGE));
  }
}
