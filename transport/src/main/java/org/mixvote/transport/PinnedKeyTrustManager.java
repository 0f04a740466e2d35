package org.mixvote.transport;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.X509TrustManager;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.VerifyingKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trusts a certificate by its subject's key and election id; dates and issuers play no part. */
final class PinnedKeyTrustManager implements X509TrustManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);

  private final Set<String> pinnedHexKeys;
  private final Hash electionId;

  /** The keys whose mismatch was logged since their last accepted certificate. */
  private final Set<String> reportedHexKeys;

  PinnedKeyTrustManager(
      Collection<VerifyingKey> pinnedKeys, Hash electionId, Set<String> reportedHexKeys) {
    this.electionId = electionId;
    this.reportedHexKeys = reportedHexKeys;
    pinnedHexKeys = pinnedKeys.stream().map(VerifyingKey::toHex).collect(Collectors.toSet());
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    requirePinnedKey(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    requirePinnedKey(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void requirePinnedKey(X509Certificate[] chain) throws CertificateException {
    if (chain.length != 1) {
      throw new CertificateException("the peer sent " + chain.length + " certificates, expected 1");
    }
    String hexKey =
        NodeCertificates.findKeyBytes(chain[0])
            .map(HexFormat.of()::formatHex)
            .orElseThrow(() -> new CertificateException("the peer's key is not an Ed25519 key"));
    Optional<Hash> peerElectionId = NodeCertificates.findElectionId(chain[0]);
    if (peerElectionId.isPresent() && !peerElectionId.get().equals(electionId)) {
      ElectionMismatchException mismatch =
          new ElectionMismatchException(peerElectionId.get(), electionId);
      if (pinnedHexKeys.contains(hexKey) && reportedHexKeys.add(hexKey)) {
        LOGGER.warn("Refusing the certificate of node key {}: {}", hexKey, mismatch.getMessage());
      }
      throw mismatch;
    }
    if (!pinnedHexKeys.contains(hexKey)) {
      throw new CertificateException("the peer's key " + hexKey + " is not a pinned node key");
    }
    if (peerElectionId.isEmpty()) {
      throw new FirstReleaseException();
    }
    reportedHexKeys.remove(hexKey);
  }
}
