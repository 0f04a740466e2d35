package org.mixvote.replica;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.ExtensionsGenerator;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/** Issues EC certificates. */
final class TestCertificates {
  private TestCertificates() {}

  record Issued(X509Certificate certificate, PrivateKey key) {}

  /** Writes a self-signed certificate for 127.0.0.1 that is valid on any day. */
  static PublicCertificate createCertificate(Path parentDirectory) throws Exception {
    return writeFiles(parentDirectory, issueCertificate("127.0.0.1", 2000, 9999, null));
  }

  /** A name that starts with "authority" may issue others. Without an issuer it is self-signed. */
  static Issued issueCertificate(String name, int startYear, int endYear, Issued issuer)
      throws Exception {
    return issueCertificate(name, startYear, endYear, issuer, "EC", 256, "SHA256");
  }

  /** The issuer's key must be EC, and {@code digest} is SHA256 or SHA1. */
  static Issued issueCertificate(
      String name,
      int startYear,
      int endYear,
      Issued issuer,
      String keyAlgorithm,
      int keyBitCount,
      String digest)
      throws Exception {
    KeyPairGenerator keyGenerator = KeyPairGenerator.getInstance(keyAlgorithm);
    keyGenerator.initialize(keyBitCount);
    KeyPair keys = keyGenerator.generateKeyPair();
    ExtensionsGenerator extensions = new ExtensionsGenerator();
    extensions.addExtension(
        Extension.basicConstraints, true, new BasicConstraints(name.startsWith("authority")));
    extensions.addExtension(
        Extension.subjectAlternativeName,
        false,
        new GeneralNames(
            new GeneralName(
                name.startsWith("127.") ? GeneralName.iPAddress : GeneralName.dNSName, name)));
    AlgorithmIdentifier algorithm =
        new AlgorithmIdentifier(
            digest.equals("SHA1")
                ? X9ObjectIdentifiers.ecdsa_with_SHA1
                : X9ObjectIdentifiers.ecdsa_with_SHA256);
    X500Name subject = new X500Name("CN=" + name);
    V3TBSCertificateGenerator generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(new ASN1Integer(1));
    generator.setSignature(algorithm);
    generator.setSubject(subject);
    generator.setIssuer(
        issuer == null
            ? subject
            : X500Name.getInstance(issuer.certificate().getSubjectX500Principal().getEncoded()));
    generator.setStartDate(toTime(startYear));
    generator.setEndDate(toTime(endYear));
    generator.setSubjectPublicKeyInfo(
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded()));
    generator.setExtensions(extensions.generate());
    TBSCertificate fields = generator.generateTBSCertificate();
    Signature signature = Signature.getInstance(digest + "withECDSA");
    signature.initSign(issuer == null ? keys.getPrivate() : issuer.key());
    signature.update(fields.getEncoded());
    byte[] encoding =
        new DERSequence(new ASN1Encodable[] {fields, algorithm, new DERBitString(signature.sign())})
            .getEncoded();
    return new Issued(
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(encoding)),
        keys.getPrivate());
  }

  static PublicCertificate writeFiles(Path parentDirectory, Issued issued) throws Exception {
    Path directory = Files.createTempDirectory(parentDirectory, "certificate");
    return new PublicCertificate(
        writePem(
            directory.resolve("fullchain.pem"), "CERTIFICATE", issued.certificate().getEncoded()),
        writePem(directory.resolve("privkey.pem"), "PRIVATE KEY", issued.key().getEncoded()));
  }

  private static Path writePem(Path file, String type, byte[] content) throws IOException {
    return Files.writeString(
        file,
        "-----BEGIN %s-----%n%s%n-----END %s-----%n"
            .formatted(type, Base64.getMimeEncoder().encodeToString(content), type));
  }

  private static Time toTime(int year) {
    return new Time(new DERGeneralizedTime(year + "0101000000Z"));
  }
}
