package org.mixvote.replica;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSsl;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.election.participant.Address;

/** Checks the TLS of a replica's public listener, which BoringSSL provides. */
@Timeout(300)
class PublicTlsTest {
  @Test
  void resumesSessionsAndRefusesCiphersWithoutAuthenticatedEncryption(@TempDir Path directory)
      throws Exception {
    PublicCertificate certificate = TestCertificates.createCertificate(directory);
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.startReplica(0, Optional.of(certificate));
      Address address = local.getAddresses().replicas().getFirst().publicListener();
      SSLContext tls = SSLContext.getInstance("TLS");
      Buffer chain = Buffer.buffer(Files.readAllBytes(certificate.certificateChainFile()));
      tls.init(
          null,
          new PemTrustOptions()
              .addCertValue(chain)
              .getTrustManagerFactory(local.getVertx())
              .getTrustManagers(),
          null);

      SSLSession first = requestManifest(tls, address, "TLS_AES_128_GCM_SHA256");
      Thread.sleep(2);
      SSLSession second = requestManifest(tls, address, "TLS_AES_128_GCM_SHA256");

      assertThat(OpenSsl.versionString()).isEqualTo("BoringSSL");
      assertThat(second.getCreationTime()).isEqualTo(first.getCreationTime());
      assertThat(
              requestManifest(tls, address, "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256")
                  .getProtocol())
          .isEqualTo("TLSv1.2");
      // The JDK's provider would accept this one.
      assertThatThrownBy(
              () -> requestManifest(tls, address, "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA"))
          .isInstanceOf(IOException.class);
    }
  }

  private static SSLSession requestManifest(SSLContext tls, Address address, String cipherSuite)
      throws IOException {
    try (SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setEnabledCipherSuites(new String[] {cipherSuite});
      socket
          .getOutputStream()
          .write(
              "GET /manifest.json HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"
                  .getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).contains(" 200 OK");
      return socket.getSession();
    }
  }
}
