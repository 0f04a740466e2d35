package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Clock;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.NodeTls;
import org.mixvote.trustee.node.PeerProbe;

/** Probes a mock mixer with the certificate of release 0.1.0, which names no election. */
class FirstReleasePeerTest {
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final TrusteeId REPLICA = TrusteeId.ofReplica(0);
  private static final String ALIAS = "node";
  private static final int ISSUER_INDEX = 3;
  private static final int SUBJECT_INDEX = 5;

  @AutoClose private final LocalElection local;

  FirstReleasePeerTest(@TempDir Path directory) throws Exception {
    local = new LocalElection(directory, 1);
  }

  @Test
  void probeFailureNamesTheCause() throws Exception {
    assertThat(probeMockMixer().failure().orElseThrow())
        .hasStackTraceContaining("it is not a node of this release");
  }

  @Test
  void nodeOfTheFirstReleaseIsReportedWithItsRelease() throws Exception {
    PeerProbe.Result result = probeMockMixer();

    assertThat(result.state()).isEqualTo(Health.State.UNREACHABLE);
    assertThat(result.findRelease()).contains("0.1.0");
  }

  @Test
  void certificateOfAnotherKeyStatesNoRelease() throws Exception {
    assertThat(probeMockMixer(REPLICA).findRelease()).isEmpty();
  }

  private PeerProbe.Result probeMockMixer() throws Exception {
    return probeMockMixer(MIXER);
  }

  private PeerProbe.Result probeMockMixer(TrusteeId expectedPeer) throws Exception {
    Manifest manifest = local.getElection().getManifest();
    HttpServerOptions options =
        createTls(MIXER)
            .configureServer(
                new HttpServerOptions(), List.of(manifest.getIdentity(REPLICA).signingKey()));
    options.setKeyCertOptions(removeElectionId(options.getKeyCertOptions()));
    int port =
        local
            .getVertx()
            .createHttpServer(options)
            .requestHandler(request -> request.response().setStatusCode(404).end())
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    URI url = URI.create("https://127.0.0.1:" + port);
    try (PeerProbe probe =
        new PeerProbe(
            local.getVertx(),
            manifest,
            () -> url,
            createTls(REPLICA),
            expectedPeer,
            Clock.systemUTC())) {
      return probe.probePeer().join();
    }
  }

  private NodeTls createTls(TrusteeId trustee) {
    return new NodeTls(
        local.getElection().getKey(trustee).getSigningKey(),
        local.getElection().getManifest().getElectionId());
  }

  private KeyCertOptions removeElectionId(KeyCertOptions options) throws Exception {
    X509KeyManager manager =
        (X509KeyManager) options.getKeyManagerFactory(local.getVertx()).getKeyManagers()[0];
    ASN1Encodable[] parts =
        ASN1Sequence.getInstance(manager.getCertificateChain(ALIAS)[0].getEncoded()).toArray();
    ASN1Encodable[] fields = ASN1Sequence.getInstance(parts[0]).toArray();
    fields[ISSUER_INDEX] = new X500Name("CN=mixvote node");
    fields[SUBJECT_INDEX] = fields[ISSUER_INDEX];
    DERSequence signedFields = new DERSequence(fields);
    parts[0] = signedFields;
    parts[2] =
        new DERBitString(
            local
                .getElection()
                .getKey(MIXER)
                .getSigningKey()
                .sign(signedFields.getEncoded())
                .toBytes());
    Certificate certificate =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(new DERSequence(parts).getEncoded()));

    char[] password = ALIAS.toCharArray();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, password);
    store.setKeyEntry(
        ALIAS, manager.getPrivateKey(ALIAS), password, new Certificate[] {certificate});
    KeyManagerFactory factory =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, password);
    return KeyCertOptions.wrap(factory);
  }
}
