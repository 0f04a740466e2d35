package org.mixvote.transport.http;

import io.vertx.core.net.TrustOptions;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.mixvote.common.MalformedDataException;

/** The issuers that a client trusts for public URLs. */
public final class CertificateAuthorities {
  private static final String FILE_VARIABLE = "SSL_CERT_FILE";
  private static final Map<Path, CachedOptions> OPTIONS_BY_FILE = new ConcurrentHashMap<>();

  private record CachedOptions(TrustOptions options, long modificationTimeMs) {}

  private CertificateAuthorities() {}

  /** Returns the issuers in {@code SSL_CERT_FILE}, or nothing if the JVM's trust store applies. */
  static Optional<TrustOptions> findTrustOptions() {
    return Optional.ofNullable(System.getenv(FILE_VARIABLE))
        .filter(file -> !file.isEmpty() && System.getProperty("javax.net.ssl.trustStore") == null)
        .map(file -> readCurrentPemFile(Path.of(file)));
  }

  /** Rereads {@code file} after a change, and keeps its previous content while it is invalid. */
  public static TrustOptions readCurrentPemFile(Path file) {
    long modificationTimeMs = file.toFile().lastModified();
    CachedOptions cached = OPTIONS_BY_FILE.get(file);
    if (cached == null || cached.modificationTimeMs() != modificationTimeMs) {
      try {
        cached = new CachedOptions(readPemFile(file), modificationTimeMs);
        OPTIONS_BY_FILE.put(file, cached);
      } catch (MalformedDataException failure) {
        if (cached == null) {
          throw failure;
        }
      }
    }
    return cached.options();
  }

  /** Returns the issuers that this process's clients trust. */
  public static List<X509Certificate> listTrustedIssuers() {
    try {
      TrustManagerFactory factory;
      Optional<TrustOptions> options = findTrustOptions();
      if (options.isPresent()) {
        factory = options.get().getTrustManagerFactory(null);
      } else {
        factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init((KeyStore) null);
      }
      return List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers());
    } catch (Exception exception) {
      throw new MalformedDataException(
          "cannot read the trusted issuers: " + exception.getMessage(), exception);
    }
  }

  /** Returns options that trust exactly the certificates in {@code file}. */
  public static TrustOptions readPemFile(Path file) {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate issuer :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("issuer-" + store.size(), issuer);
      }
      if (store.size() == 0) {
        throw new CertificateException("no certificate found");
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return TrustOptions.wrap(factory);
    } catch (IOException | GeneralSecurityException exception) {
      throw new MalformedDataException(
          "%s is %s, expected a readable file of PEM certificates: %s"
              .formatted(FILE_VARIABLE, file, exception),
          exception);
    }
  }
}
