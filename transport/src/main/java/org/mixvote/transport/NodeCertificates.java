package org.mixvote.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERTaggedObject;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.key.VerifyingKey;

/**
 * Wraps an Ed25519 key in a self-signed X.509 certificate (RFC 5280 and RFC 8410) whose common name
 * is the election id.
 */
final class NodeCertificates {
  private static final String ED25519_OID = "1.3.101.112";
  private static final int VERSION_3 = 2;
  private static final String NAME_PREFIX = "CN=";

  /** The DER encoding of an Ed25519 SubjectPublicKeyInfo, up to the key itself. */
  private static final byte[] KEY_INFO_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

  private NodeCertificates() {}

  static X509Certificate createCertificate(SigningKey key, Hash electionId)
      throws IOException, CertificateException {
    ASN1Encodable algorithm = createSequence(new ASN1ObjectIdentifier(ED25519_OID));
    ASN1Encodable name =
        ASN1Primitive.fromByteArray(
            new X500Principal(NAME_PREFIX + electionId.toHex()).getEncoded());
    DERSequence signedFields =
        createSequence(
            new DERTaggedObject(0, new ASN1Integer(VERSION_3)),
            new ASN1Integer(1),
            algorithm,
            name,
            createSequence(createTime("20000101000000Z"), createTime("99991231235959Z")),
            name,
            createSequence(algorithm, new DERBitString(key.getVerifyingKey().toBytes())));
    byte[] signature = key.sign(signedFields.getEncoded()).toBytes();
    byte[] encoding =
        createSequence(signedFields, algorithm, new DERBitString(signature)).getEncoded();
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoding));
  }

  /** Returns the subject's key if it is an Ed25519 key. */
  static Optional<byte[]> findKeyBytes(Certificate certificate) {
    byte[] keyInfo = certificate.getPublicKey().getEncoded();
    boolean isEd25519 =
        keyInfo.length == KEY_INFO_PREFIX.length + VerifyingKey.BYTE_COUNT
            && Arrays.mismatch(keyInfo, KEY_INFO_PREFIX) == KEY_INFO_PREFIX.length;
    return isEd25519
        ? Optional.of(Arrays.copyOfRange(keyInfo, KEY_INFO_PREFIX.length, keyInfo.length))
        : Optional.empty();
  }

  static Optional<Hash> findElectionId(X509Certificate certificate) {
    String name = certificate.getSubjectX500Principal().getName();
    return name.matches(NAME_PREFIX + "[0-9a-f]{64}")
        ? Optional.of(Hash.fromHex(name.substring(NAME_PREFIX.length())))
        : Optional.empty();
  }

  private static DERSequence createSequence(ASN1Encodable... elements) {
    return new DERSequence(elements);
  }

  private static ASN1Encodable createTime(String time) {
    return new DERGeneralizedTime(time.getBytes(UTF_8));
  }
}
