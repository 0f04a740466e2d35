package org.mixvote.replica;

import java.io.IOException;
import java.net.URI;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PSSParameterSpec;
import java.time.Clock;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.mixvote.common.UrlAuthority;

/** Judges a certificate chain as a client of {@code publicUrl} does. */
public record CertificateValidator(
    Supplier<URI> publicUrl, Supplier<List<X509Certificate>> trustedIssuers, Clock clock) {
  /** The tags of GeneralName in RFC 5280. */
  private static final int DNS_NAME = 2;

  private static final int IP_ADDRESS = 7;

  /** OpenSSL's default security level, 2, demands 112 bits of security. The JDK accepts less. */
  private static final int MINIMUM_RSA_BIT_COUNT = 2048;

  private static final int MINIMUM_EC_BIT_COUNT = 224;
  private static final Set<Integer> BROWSER_EC_BIT_COUNTS = Set.of(256, 384);
  private static final Pattern WEAK_DIGEST = Pattern.compile("MD[245]|SHA-?1");

  /** A reason for which a client refuses a chain. */
  public enum Defect {
    VALIDITY,
    HOST_NAME,
    ISSUER,
    STRENGTH
  }

  /** Returns a description of each defect of {@code chain}, whose first element is the server's. */
  public Map<Defect, String> findDefects(List<X509Certificate> chain) {
    Map<Defect, String> defects = new EnumMap<>(Defect.class);
    X509Certificate server = chain.getFirst();
    Instant notBefore = server.getNotBefore().toInstant();
    Instant notAfter = server.getNotAfter().toInstant();
    Instant time = clock.instant();
    if (time.isBefore(notBefore) || time.isAfter(notAfter)) {
      defects.put(Defect.VALIDITY, "it is valid only from %s to %s".formatted(notBefore, notAfter));
      time = time.isBefore(notBefore) ? notBefore : notAfter;
    }
    String host = UrlAuthority.ofHttpUrl(publicUrl.get()).host();
    if (!namesHost(server, host)) {
      defects.put(Defect.HOST_NAME, "its subject alternative names do not include " + host);
    }
    try {
      verifyIssuer(chain, time);
    } catch (GeneralSecurityException exception) {
      defects.put(
          Defect.ISSUER,
          "its chain lacks an intermediate or a trusted issuer: " + exception.getMessage());
    }
    findWeakness(chain).ifPresent(weakness -> defects.put(Defect.STRENGTH, weakness));
    return defects;
  }

  /**
   * Refuses a renewal that adds a defect. One that both chains have, such as a private issuer that
   * this machine does not trust, must not keep an expiring certificate in use.
   */
  void requireNoNewDefect(List<X509Certificate> current, List<X509Certificate> renewed)
      throws IOException {
    Map<Defect, String> defects = findDefects(renewed);
    defects.keySet().removeAll(findDefects(current).keySet());
    if (!defects.isEmpty()) {
      throw new IOException(
          "clients would refuse the new certificate: " + String.join("; ", defects.values()));
    }
  }

  /** Returns the earliest expiry of the server's certificate and its intermediates. */
  public Instant computeExpiry(List<X509Certificate> chain) {
    Set<PublicKey> trustedKeys = collectTrustedKeys();
    return chain.stream()
        .takeWhile(certificate -> !trustedKeys.contains(certificate.getPublicKey()))
        .min(Comparator.comparing(X509Certificate::getNotAfter))
        .orElse(chain.getFirst())
        .getNotAfter()
        .toInstant();
  }

  private Set<PublicKey> collectTrustedKeys() {
    return trustedIssuers.get().stream()
        .map(X509Certificate::getPublicKey)
        .collect(Collectors.toSet());
  }

  /** Clients check no signature on a root, and ignore the certificates after a trusted key. */
  private Optional<String> findWeakness(List<X509Certificate> chain) {
    if (chain.getFirst().getPublicKey() instanceof ECKey key
        && !BROWSER_EC_BIT_COUNTS.contains(key.getParams().getOrder().bitLength())) {
      return Optional.of("browsers do not support the curve of its key, expected P-256 or P-384");
    }
    Set<PublicKey> trustedKeys = collectTrustedKeys();
    for (X509Certificate certificate : chain) {
      X500Principal subject = certificate.getSubjectX500Principal();
      if (isWeakKey(certificate.getPublicKey())) {
        return Optional.of(
            "the key of %s is too short, expected %s bits for RSA or %s for EC"
                .formatted(subject, MINIMUM_RSA_BIT_COUNT, MINIMUM_EC_BIT_COUNT));
      }
      if (trustedKeys.contains(certificate.getPublicKey())
          || subject.equals(certificate.getIssuerX500Principal())) {
        break;
      }
      if (WEAK_DIGEST.matcher(describeDigest(certificate)).lookingAt()) {
        return Optional.of(
            "%s is signed with %s, expected SHA-2 or SHA-3"
                .formatted(subject, describeDigest(certificate)));
      }
    }
    return Optional.empty();
  }

  private static boolean isWeakKey(PublicKey key) {
    return switch (key) {
      case RSAKey rsa -> rsa.getModulus().bitLength() < MINIMUM_RSA_BIT_COUNT;
      case ECKey ec -> ec.getParams().getOrder().bitLength() < MINIMUM_EC_BIT_COUNT;
      default -> false;
    };
  }

  /**
   * Returns a name that starts with the signature's digest, which is a parameter for RSASSA-PSS.
   */
  private static String describeDigest(X509Certificate certificate) {
    String algorithm = certificate.getSigAlgName();
    if (!algorithm.equals("RSASSA-PSS") || certificate.getSigAlgParams() == null) {
      return algorithm;
    }
    try {
      AlgorithmParameters parameters = AlgorithmParameters.getInstance(algorithm);
      parameters.init(certificate.getSigAlgParams());
      return parameters.getParameterSpec(PSSParameterSpec.class).getDigestAlgorithm();
    } catch (GeneralSecurityException | IOException _) {
      // Such a signature does not verify, which is a defect of the issuer.
      return algorithm;
    }
  }

  private void verifyIssuer(List<X509Certificate> chain, Instant time)
      throws GeneralSecurityException {
    Set<TrustAnchor> anchors =
        trustedIssuers.get().stream()
            .map(issuer -> new TrustAnchor(issuer, null))
            .collect(Collectors.toSet());
    PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null);
    parameters.setRevocationEnabled(false);
    parameters.setDate(Date.from(time));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    // A TLS 1.3 client passes this authentication type.
    ((X509TrustManager) factory.getTrustManagers()[0])
        .checkServerTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
  }

  /** The JDK exposes its own comparison only within a handshake. */
  private static boolean namesHost(X509Certificate server, String host) {
    try {
      Collection<List<?>> names = server.getSubjectAlternativeNames();
      String wildcard = host.replaceFirst("^[^.]+\\.", "*.");
      return names != null
          && names.stream()
              .filter(
                  name -> name.getFirst().equals(host.matches("[0-9.]+") ? IP_ADDRESS : DNS_NAME))
              .map(name -> (String) name.get(1))
              .anyMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard));
    } catch (CertificateParsingException _) {
      return false;
    }
  }
}
