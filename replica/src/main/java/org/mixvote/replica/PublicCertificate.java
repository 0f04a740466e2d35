package org.mixvote.replica;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.X509KeyManager;
import org.mixvote.election.json.DocumentFiles;

/** The operator's TLS certificate chain and private key for the public listener, as PEM files. */
public record PublicCertificate(Path certificateChainFile, Path privateKeyFile) {
  /** The content of both files at one time, with the parsed chain. */
  record Content(Buffer chain, Buffer privateKey, List<X509Certificate> certificates) {
    PemKeyCertOptions toOptions() {
      return createOptions(chain, privateKey);
    }

    @Override
    public String toString() {
      return "certificate of " + certificates.getFirst().getSubjectX500Principal();
    }
  }

  /** Returns the chain, after checking that the private key belongs to its first certificate. */
  public List<X509Certificate> readChain() throws IOException {
    return readContent().certificates();
  }

  Content readContent() throws IOException {
    Buffer chain = DocumentFiles.readDocument(certificateChainFile, Buffer::buffer);
    Buffer privateKey = DocumentFiles.readDocument(privateKeyFile, Buffer::buffer);
    try {
      // Vert.x is needed only to read paths, and these options hold values.
      X509KeyManager keys =
          (X509KeyManager)
              createOptions(chain, privateKey).getKeyManagerFactory(null).getKeyManagers()[0];
      String alias =
          Stream.of("EC", "RSA")
              .flatMap(type -> Stream.ofNullable(keys.chooseServerAlias(type, null, null)))
              .findFirst()
              .orElseThrow(() -> new GeneralSecurityException("expected an RSA or EC key"));
      List<X509Certificate> certificates = List.of(keys.getCertificateChain(alias));
      requireKeyPair(certificates.getFirst(), keys.getPrivateKey(alias));
      return new Content(chain, privateKey, certificates);
    } catch (Exception exception) {
      throw new IOException(
          "cannot use the certificate %s with the key %s: %s"
              .formatted(certificateChainFile, privateKeyFile, exception.getMessage()),
          exception);
    }
  }

  private static PemKeyCertOptions createOptions(Buffer chain, Buffer privateKey) {
    return new PemKeyCertOptions().setCertValue(chain).setKeyValue(privateKey);
  }

  /**
   * A renewal replaces two files, and the pair between the two writes would fail every handshake.
   */
  private static void requireKeyPair(X509Certificate certificate, PrivateKey key)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signatureBytes)) {
      throw new GeneralSecurityException("the key belongs to another certificate");
    }
  }
}
