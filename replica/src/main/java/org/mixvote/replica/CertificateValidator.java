package org.mixvote.replica;

import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Judges a certificate chain as a client of {@code publicUrl} does. */
public record CertificateValidator(
    Supplier<URI> publicUrl, Supplier<List<X509Certificate>> trustedIssuers, Clock clock) {
  /** The tags of GeneralName in RFC 5280. */
  private static final int DNS_NAME = 2;

  private static final int IP_ADDRESS = 7;

  /** A reason for which a client refuses a chain. */
  public enum Defect {
    VALIDITY,
    HOST_NAME,
    ISSUER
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
    String host = publicUrl.get().getHost();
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
