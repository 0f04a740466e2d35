package org.mixvote.transport;

import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.Hash;

/** The peer of a node TLS handshake presented the certificate of another election. */
public final class ElectionMismatchException extends CertificateException {
  ElectionMismatchException(Hash peerElectionId, Hash ownElectionId) {
    super("the peer runs election " + peerElectionId + ", expected " + ownElectionId);
  }

  /** Returns the mismatch among {@code failure} and its causes. */
  public static Optional<ElectionMismatchException> findInCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(ElectionMismatchException.class::isInstance)
        .map(ElectionMismatchException.class::cast)
        .findFirst();
  }
}
