package org.mixvote.transport;

import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The peer of a node TLS handshake presented a pinned key in a certificate that names no election,
 * as only release 0.1.0 does. The handshake ends before the peer has proven that it holds the key.
 */
public final class FirstReleaseException extends CertificateException {
  private static final String RELEASE = "0.1.0";

  FirstReleaseException() {
    super("the peer's certificate names no election: it is not a node of this release");
  }

  /** Returns the first release's version if {@code failure} or one of its causes has this type. */
  public static Optional<String> findRelease(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(FirstReleaseException.class::isInstance)
        .findFirst()
        .map(_ -> RELEASE);
  }
}
