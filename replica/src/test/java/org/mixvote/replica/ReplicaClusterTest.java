package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;
import static org.mixvote.replica.LocalElection.saveBallot;

import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.transport.http.HttpEndpoint;

/** Tests boards of four real replicas, of which some are down. */
class ReplicaClusterTest {
  @TempDir private Path directory;

  @Test
  void earlierBallotNeverDisplacesLaterOneAcrossLeaderChangeAndRestart() throws IOException {
    try (LocalElection local = new LocalElection(directory, 4)) {
      List<Replica> replicas = startReplicas(local);
      local.startMixer();
      VoterClient client = local.connectClient();
      Ballot withheld = local.buildBallot(client, 0, 1);
      Ballot first = local.buildBallot(client, 0, 1);
      long firstLogIndex = saveBallot(client, first).getLogIndex();
      Ballot withheldRevote = local.buildBallot(client, 0, 1);
      BallotReceipt latest = saveBallot(client, local.buildBallot(client, 0, 2));
      Runnable replayEarlierBallots =
          () -> {
            for (Ballot ballot : List.of(withheld, withheldRevote)) {
              assertThat(client.castBallot(ballot, TIMEOUT).join())
                  .hasFieldOrPropertyWithValue("code", "stale_replaced_hash");
            }
            assertThat(saveBallot(client, first).getLogIndex()).isEqualTo(firstLogIndex);
            assertThat(new ReceiptChecker(client).checkReceipt(latest, TIMEOUT).join().status())
                .isEqualTo(ReceiptStatus.SAVED);
          };
      replayEarlierBallots.run();

      replicas.get(client.fetchStatus(TIMEOUT).join().replica().leaderIndex()).close();
      saveBallot(client, local.buildBallot(client, 1, 1));
      replayEarlierBallots.run();

      replicas.forEach(Replica::close);
      startReplicas(local);
      replayEarlierBallots.run();
    }
  }

  @Test
  void rejoiningReplicaAnswersOnlyStatusOverTheOperatorsCertificate() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4)) {
      PublicCertificate certificate = TestCertificates.createCertificate(directory);
      local.startReplica(0, Optional.of(certificate));
      URI url = URI.create("https://127.0.0.1:" + local.openEndpoint(0).getBaseUrl().getPort());
      for (HttpVersion version : List.of(HttpVersion.HTTP_2, HttpVersion.HTTP_1_1)) {
        HttpClientOptions options =
            new HttpClientOptions()
                .setProtocolVersion(version)
                .setUseAlpn(true)
                .setAlpnVersions(List.of(version))
                .setTrustOptions(
                    new PemTrustOptions()
                        .addCertPath(certificate.certificateChainFile().toString()));
        HttpEndpoint endpoint = HttpEndpoint.open(local.getVertx(), url, options, 1);
        assertThat(StatusClient.fetchStatus(endpoint, TIMEOUT).join().replica().availability())
            .isEqualTo("rejoining");
        assertThat(getError(endpoint.get("/v1/credentials/0", 9999, TIMEOUT)))
            .isEqualTo("503 rejoining");
      }
    }
  }

  private static List<Replica> startReplicas(LocalElection local) throws IOException {
    return List.of(
        local.startReplica(0), local.startReplica(1), local.startReplica(2), local.startReplica(3));
  }
}
