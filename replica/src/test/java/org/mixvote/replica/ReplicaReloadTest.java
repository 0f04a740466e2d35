package org.mixvote.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.saveBallot;

import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.TrustOptions;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.Board;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Directories;
import org.mixvote.transport.http.CertificateAuthorities;
import org.mixvote.transport.http.HttpEndpoint;

@Timeout(300)
class ReplicaReloadTest {
  @TempDir private Path directory;

  @Test
  void replicaRestoredFromALiveSnapshotAtANewAddressCompletesTheQuorum() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4)) {
      Replica second = local.startReplica(1);
      local.startReplica(2);
      local.startReplica(3);
      local.startMixer();
      // All others dial replica 0.
      local.moveReplica(0);
      Replica first = local.startReplica(0);
      VoterClient client = local.connectClient();
      saveBallot(client, local.buildBallot(client, 0, 1));

      Path data = directory.resolve("replica-0");
      Path snapshot = Files.createDirectory(ReplicaAdmin.getSnapshotDirectory(data));
      openAdminEndpoint(local).post(ReplicaAdmin.SNAPSHOT_PATH, new byte[0], 0, TIMEOUT).join();
      BallotReceipt laterReceipt = saveBallot(client, local.buildBallot(client, 1, 1));
      first.close();
      Board.markRestored(snapshot, local.getElection().getManifest().getLogIdentity(), 0);
      Directories.deleteDirectory(Replica.getBoardDirectory(data));
      Files.move(snapshot, Replica.getBoardDirectory(data));

      local.moveReplica(0);
      local.startReplica(0);
      waitForMetric(local, "mixvote_voting 1");
      waitForMetric(local, "mixvote_peer_reachable{peer=\"1\"} 1");
      waitForMetric(local, "mixvote_peer_voting{peer=\"1\"} 1");
      waitForMetric(local, "mixvote_peer_duplicate_key{peer=\"1\"} 0");
      waitForMetric(local, "mixvote_peer_invalid_entries_total{peer=\"1\"} 0");
      waitForMetric(local, "mixvote_peer_slow{peer=\"1\"} ");
      second.close();
      waitForMetric(local, "mixvote_peer_reachable{peer=\"1\"} 0");
      client = local.connectClient();
      saveBallot(client, local.buildBallot(client, 2, 1));
      assertThat(new ReceiptChecker(client).checkReceipt(laterReceipt, TIMEOUT).join().status())
          .isEqualTo(ReceiptStatus.SAVED);
    }
  }

  @Test
  void renewedCertificateTakesEffectOnlyWithItsKeyAndHostName() throws Exception {
    PublicCertificate current = TestCertificates.createCertificate(directory);
    PublicCertificate renewed = TestCertificates.createCertificate(directory);
    Path previousChain = Files.copy(current.certificateChainFile(), directory.resolve("previous"));
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.moveReplica(0);
      local.startReplica(0, Optional.of(current));
      waitForMetric(local, "mixvote_certificate_expiry_time_seconds ");

      PublicCertificate misnamed =
          TestCertificates.writeFiles(
              directory, TestCertificates.issueCertificate("other.example.org", 2000, 9999, null));
      Files.copy(
          misnamed.privateKeyFile(), current.privateKeyFile(), StandardCopyOption.REPLACE_EXISTING);
      Files.copy(
          misnamed.certificateChainFile(),
          current.certificateChainFile(),
          StandardCopyOption.REPLACE_EXISTING);
      waitForMetric(local, "mixvote_certificate_stale 1");
      assertThat(fetchStatus(local, previousChain).replica().index()).isZero();

      Files.copy(
          renewed.certificateChainFile(),
          current.certificateChainFile(),
          StandardCopyOption.REPLACE_EXISTING);
      waitForMetric(local, "mixvote_certificate_stale 1");
      assertThat(fetchStatus(local, previousChain).replica().index()).isZero();

      runDeployHook(renewed, current);
      waitForMetric(local, "mixvote_certificate_stale 0");
      assertThat(fetchStatus(local, renewed.certificateChainFile()).replica().index()).isZero();
      assertThatThrownBy(() -> fetchStatus(local, previousChain)).hasMessageContaining("SSL");
    }
  }

  @Test
  void deployHookReloadsNginxIfItsConfigurationIsInstalled() throws Exception {
    PublicCertificate source = TestCertificates.createCertificate(directory);
    PublicCertificate target = TestCertificates.createCertificate(directory);
    Path mock =
        Files.writeString(directory.resolve("systemctl"), "#!/bin/sh\necho \"$*\" >\"$0.log\"");
    Files.setPosixFilePermissions(mock, PosixFilePermissions.fromString("rwx------"));

    runDeployHook(source, target);
    assertThat(directory.resolve("systemctl.log")).doesNotExist();

    Files.createFile(directory.resolve("mixvote.conf"));
    runDeployHook(source, target);
    assertThat(directory.resolve("systemctl.log")).hasContent("try-reload-or-restart nginx");
  }

  @Test
  void trustedIssuersFollowTheirFile() throws Exception {
    Path file = TestCertificates.createCertificate(directory).certificateChainFile();
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    TrustOptions first = CertificateAuthorities.readCurrentPemFile(file);
    assertThat(CertificateAuthorities.readCurrentPemFile(file)).isSameAs(first);

    Files.write(
        file,
        Files.readAllBytes(TestCertificates.createCertificate(directory).certificateChainFile()));
    assertThat(CertificateAuthorities.readCurrentPemFile(file)).isNotSameAs(first);
  }

  private void runDeployHook(PublicCertificate source, PublicCertificate target) throws Exception {
    ProcessBuilder hook =
        new ProcessBuilder("../deploy/certbot/mixvote.sh")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    hook.environment().put("RENEWED_LINEAGE", source.privateKeyFile().getParent().toString());
    hook.environment()
        .put("MIXVOTE_CONFIGURATION_DIRECTORY", target.privateKeyFile().getParent().toString());
    hook.environment()
        .put("MIXVOTE_NGINX_CONFIGURATION", directory.resolve("mixvote.conf").toString());
    hook.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    assertThat(hook.start().waitFor()).isZero();
  }

  private static ElectionStatus fetchStatus(LocalElection local, Path trustedChain) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setUseAlpn(true)
            .setAlpnVersions(List.of(HttpVersion.HTTP_2))
            .setTrustOptions(CertificateAuthorities.readPemFile(trustedChain));
    URI url = URI.create("https://" + local.getAddresses().replicas().getFirst().publicListener());
    try (HttpEndpoint endpoint = HttpEndpoint.open(local.getVertx(), url, options, 1)) {
      return StatusClient.fetchStatus(endpoint, TIMEOUT).join();
    }
  }

  private static HttpEndpoint openAdminEndpoint(LocalElection local) {
    return HttpEndpoint.open(
        local.getVertx(),
        URI.create("http://" + local.getAddresses().replicas().getFirst().admin()));
  }

  private static void waitForMetric(LocalElection local, String linePrefix)
      throws InterruptedException {
    try (HttpEndpoint admin = openAdminEndpoint(local)) {
      while (!new String(admin.get("/metrics", 1 << 20, TIMEOUT).join().getBody(), UTF_8)
          .contains("\n" + linePrefix)) {
        Thread.sleep(100);
      }
    }
  }
}
