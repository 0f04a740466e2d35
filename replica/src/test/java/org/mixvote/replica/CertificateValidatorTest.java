package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.replica.TestCertificates.issueCertificate;

import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.replica.CertificateValidator.Defect;
import org.mixvote.replica.TestCertificates.Issued;

class CertificateValidatorTest {
  private static final String HOST = "r0.example.org";

  private final Issued root = issueCertificate("authority-root", 2000, 2100, null);
  private final Issued intermediate = issueCertificate("authority-intermediate", 2000, 2100, root);
  private final CertificateValidator validator =
      new CertificateValidator(
          () -> URI.create("https://" + HOST),
          () -> List.of(root.certificate()),
          Clock.fixed(Instant.parse("2030-06-01T00:00:00Z"), ZoneOffset.UTC));

  CertificateValidatorTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(strings = {HOST, "R0.Example.ORG", "*.example.org"})
  void acceptsACompleteChainForTheHost(String name) throws Exception {
    assertThat(validator.findDefects(createChain(name, 2030, 2))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "r0.example.org, 2029, 2, VALIDITY",
    "r0.example.org, 2031, 2, VALIDITY",
    "r1.example.org, 2030, 2, HOST_NAME",
    "*.org, 2030, 2, HOST_NAME",
    "r0.example.org, 2030, 1, ISSUER"
  })
  void defectiveChainReplacesOnlyOneWithTheSameDefect(
      String name, int year, int length, Defect expected) throws Exception {
    List<X509Certificate> working = createChain(HOST, 2030, 2);
    List<X509Certificate> defective = createChain(name, year, length);
    assertThat(validator.findDefects(defective)).containsOnlyKeys(expected);
    assertThatThrownBy(() -> validator.requireNoNewDefect(working, defective))
        .hasMessageContaining("would refuse");
    validator.requireNoNewDefect(defective, createChain(name, year, length));
    validator.requireNoNewDefect(defective, working);
  }

  @ParameterizedTest
  @CsvSource({
    "RSA, 1024, SHA256, true",
    "EC, 256, SHA1, true",
    "RSA, 2048, SHA256, false",
    "EC, 384, SHA256, false",
    "EC, 521, SHA256, true"
  })
  void shortKeyOrWeakDigestIsADefect(
      String keyAlgorithm, int keyBitCount, String digest, boolean isWeak) throws Exception {
    Issued server =
        issueCertificate(HOST, 2030, 2031, intermediate, keyAlgorithm, keyBitCount, digest);

    assertThat(
            validator
                .findDefects(List.of(server.certificate(), intermediate.certificate()))
                .keySet())
        .isEqualTo(isWeak ? Set.of(Defect.STRENGTH) : Set.of());
  }

  @Test
  void weakDigestIsADefectOfAnIntermediateButNotOfARoot() throws Exception {
    Issued oldRoot = issueCertificate("authority-old", 2000, 2100, null, "EC", 256, "SHA1");
    Issued weak = issueCertificate("authority-weak", 2000, 2100, root, "EC", 256, "SHA1");

    assertThat(findDefectsBelow(oldRoot)).containsExactly(Defect.ISSUER);
    assertThat(findDefectsBelow(weak)).containsExactly(Defect.STRENGTH);
  }

  @Test
  void chainExpiresWithAnIntermediateThatPrecedesATrustedKey() throws Exception {
    Issued expiring = issueCertificate("authority-expiring", 2000, 2031, root);
    X509Certificate server = issueCertificate(HOST, 2030, 2032, expiring).certificate();

    assertThat(validator.computeExpiry(List.of(server, expiring.certificate())))
        .isEqualTo("2031-01-01T00:00:00Z");
    assertThat(validator.computeExpiry(List.of(server, root.certificate(), expiring.certificate())))
        .isEqualTo("2032-01-01T00:00:00Z");
  }

  private Set<Defect> findDefectsBelow(Issued issuer) throws Exception {
    Issued server = issueCertificate(HOST, 2030, 2031, issuer);
    return validator.findDefects(List.of(server.certificate(), issuer.certificate())).keySet();
  }

  private List<X509Certificate> createChain(String name, int year, int length) throws Exception {
    return List.of(
            issueCertificate(name, year, year + 1, intermediate).certificate(),
            intermediate.certificate())
        .subList(0, length);
  }
}
