package org.mixvote.transport;

import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.TCPSSLOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.key.VerifyingKey;

/**
 * Mutual TLS 1.3 between the nodes of one election. A certificate transports a node's Ed25519 key
 * and its election id. The handshake signs both, and the peer compares them with the values that it
 * has pinned. A client of another election's node fails with {@link ElectionMismatchException}.
 */
public final class NodeTls {
  /** Allows for many JVMs that start at once on one machine. */
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 60;

  private final KeyCertOptions keyOptions;
  private final Hash electionId;
  private final Set<String> reportedHexKeys = ConcurrentHashMap.newKeySet();

  public NodeTls(SigningKey ownKey, Hash electionId) {
    this.electionId = electionId;
    try {
      keyOptions =
          KeyCertOptions.wrap(
              new NodeKeyManager(
                  ownKey.exposePrivateKey(),
                  NodeCertificates.createCertificate(ownKey, electionId)));
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("cannot create an Ed25519 certificate", exception);
    }
  }

  /** Returns the authenticated key of the peer, or nothing if the connection is not node TLS. */
  public static Optional<VerifyingKey> findPeerKey(@Nullable SSLSession session) {
    if (session == null) {
      return Optional.empty();
    }
    // Validating a key costs a scalar multiplication, so the session caches the result.
    if (session.getValue(NodeTls.class.getName()) instanceof VerifyingKey cachedKey) {
      return Optional.of(cachedKey);
    }
    try {
      Optional<VerifyingKey> key =
          NodeCertificates.findKeyBytes(session.getPeerCertificates()[0])
              .map(VerifyingKey::fromBytes);
      key.ifPresent(value -> session.putValue(NodeTls.class.getName(), value));
      return key;
    } catch (SSLPeerUnverifiedException _) {
      return Optional.empty();
    }
  }

  /** Makes a server accept only the clients that hold one of {@code clientKeys}. */
  public <T extends NetServerOptions> T configureServer(
      T options, Collection<VerifyingKey> clientKeys) {
    configureTls(options, clientKeys);
    options.setClientAuth(ClientAuth.REQUIRED);
    return options;
  }

  /** Makes a client accept only the server that holds {@code serverKey}, at any address. */
  public NetClientOptions configureClient(NetClientOptions options, VerifyingKey serverKey) {
    configureTls(options, List.of(serverKey));
    return options.setHostnameVerificationAlgorithm("");
  }

  /** Makes a client accept only the server that holds {@code serverKey}, at any address. */
  public HttpClientOptions configureClient(HttpClientOptions options, VerifyingKey serverKey) {
    configureTls(options, List.of(serverKey));
    return options.setVerifyHost(false);
  }

  private void configureTls(TCPSSLOptions options, Collection<VerifyingKey> peerKeys) {
    options
        .setSsl(true)
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"))
        .setSslHandshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS)
        .setSslHandshakeTimeoutUnit(TimeUnit.SECONDS)
        .setKeyCertOptions(keyOptions)
        .setTrustOptions(
            TrustOptions.wrap(new PinnedKeyTrustManager(peerKeys, electionId, reportedHexKeys)));
  }
}
