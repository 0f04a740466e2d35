package org.mixvote.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.mixvote.replica.LocalElection.TIMEOUT;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;
import org.mixvote.trustee.node.ResourceStack;

/** Casts ballots on a real replica while other clients occupy it in every way at once. */
class OverloadTest {
  private static final int ROLL_SIZE = 1000;
  private static final int VOTER_COUNT = 100;

  /** With three requests in each round, 7,500 in all: one second at three times the peak. */
  private static final int FLOOD_ROUNDS_PER_VOTER = 25;

  /** More than the public listener's limit on downloads. */
  private static final int SLOW_CLIENT_COUNT = 70;

  private static final String DISCONNECTED = "disconnected";

  @Test
  void castingSurvivesInvalidBallotsLookupsSlowClientsAndDownloads(@TempDir Path directory)
      throws IOException {
    try (LocalElection local = new LocalElection(directory, 1, ROLL_SIZE);
        ResourceStack sockets = new ResourceStack()) {
      local.startReplica(0);
      local.startMixer();
      VoterClient client = local.connectClient();
      List<Ballot> ballots = new ArrayList<>();
      while (ballots.size() <= VOTER_COUNT) {
        ballots.add(local.buildBallot(client, ballots.size(), 1));
      }
      byte[] template = new BallotEntry(ballots.removeLast()).toEntry();
      URI url = local.openEndpoint(0).getBaseUrl();
      openSlowClients(url, local.getElection().getRoll().getReference().id(), sockets);

      HttpEndpoint flooder = HttpEndpoint.openMultiplexed(local.getVertx(), url);
      List<CompletableFuture<Response>> flood = new ArrayList<>();
      List<CompletableFuture<CastOutcome>> casts = new ArrayList<>();
      for (Ballot ballot : ballots) {
        for (int round = 0; round < FLOOD_ROUNDS_PER_VOTER; round++) {
          byte[] invalid =
              ByteBuffer.wrap(template.clone()).putInt(template.length - 4, flood.size()).array();
          flood.add(flooder.post("/v1/ballots", invalid, 1 << 20, TIMEOUT));
          flood.add(flooder.get("/v1/ballots/" + Hash.compute(invalid), 1 << 20, TIMEOUT));
          flood.add(flooder.get("/v1/credentials/0/" + ROLL_SIZE, 1 << 20, TIMEOUT));
        }
        casts.add(client.castBallot(ballot, TIMEOUT));
      }

      assertThat(casts)
          .extracting(CompletableFuture::join)
          .hasOnlyElementsOfType(CastOutcome.Saved.class);
      List<String> errors = flood.stream().map(OverloadTest::getOutcome).toList();
      assertThat(Set.copyOf(errors))
          .contains("503 overloaded")
          .isSubsetOf(
              "503 overloaded", "422 invalid_signature", "404 absent", "none", DISCONNECTED);
      ElectionStatus status = client.fetchStatus(TIMEOUT).join();
      assertThat(status.turnout().ballotCount()).isEqualTo(VOTER_COUNT);
      Map<String, Long> counters = status.replica().counters();
      long disconnectedCount = Collections.frequency(errors, DISCONNECTED);
      // A flooder that lacks the CPU to read a large response within 1 s loses that connection.
      if (counters.get("refused_connections.slow_transfer") == 0) {
        assertThat(disconnectedCount).isZero();
      }
      long refusedCount = Collections.frequency(errors, "503 overloaded");
      assertThat(
              Stream.of("ballot", "lookup", "credential_range")
                  .mapToLong(name -> counters.get("refused_requests." + name))
                  .sum())
          .isBetween(refusedCount, refusedCount + disconnectedCount);
    }
  }

  private static String getOutcome(CompletableFuture<Response> response) {
    Throwable failure = catchThrowable(() -> Futures.await(response));
    return failure instanceof IOException && !(failure.getCause() instanceof TimeoutException)
        ? DISCONNECTED
        : LocalElection.getError(response);
  }

  /** Opens connections that stop within a request, and others that never read their downloads. */
  private static void openSlowClients(URI url, Hash blobId, ResourceStack sockets)
      throws IOException {
    for (String requests :
        List.of(
            "POST /v1/ballots HTTP/1.1\r\nHost: localhost\r\nContent-Length: 267\r\n\r\nx",
            ("GET /blob/" + blobId + "/0 HTTP/1.1\r\nHost: localhost\r\n\r\n").repeat(150))) {
      for (int count = 0; count < SLOW_CLIENT_COUNT; count++) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort());
        sockets.addResource(socket);
        socket.getOutputStream().write(requests.getBytes(UTF_8));
      }
    }
  }
}
