package org.mixvote.node.preflight;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.preflight.Finding.Verdict;

/** Checks a node's own addresses and certificate, without binding anything. */
final class ListenerChecks {
  /** Voters check their receipts after the close. */
  private static final Duration VALIDITY_AFTER_CLOSE = Duration.ofDays(7);

  private ListenerChecks() {}

  static Finding checkListeners(AddressBook addresses, TrusteeId self, boolean hasCertificate)
      throws SocketException {
    Set<Address> plainListeners = new HashSet<>();
    addresses.findAdminAddress(self).ifPresent(plainListeners::add);
    if (!self.isMixer() && !hasCertificate) {
      plainListeners.add(addresses.replicas().get(self.index()).publicListener());
    }
    List<Address> listeners = addresses.getListeners(self);
    for (Address listener : listeners) {
      Optional<InetAddress> host = findLocalAddress(listener.host());
      if (host.isEmpty() || Collections.frequency(listeners, listener) > 1) {
        return new Finding(
            "listeners",
            Verdict.FAIL,
            listener + " is not a distinct address of this machine",
            "correct this node's entry in the addresses file; behind NAT, your own copy lists the private address");
      }
      if (plainListeners.contains(listener) && !host.get().isLoopbackAddress()) {
        return new Finding(
            "listeners",
            Verdict.FAIL,
            listener + " would serve plain HTTP beyond loopback",
            "keep admin on 127.0.0.1, and give a public_listener --certificate and --certificate-key");
      }
    }
    return new Finding(
        "listeners",
        Verdict.of(false, addresses.findAdminAddress(self).isEmpty()),
        self + " listens on " + listeners,
        "add an admin address on loopback, for metrics, health checks and backups while running");
  }

  static Finding checkCertificate(
      Instant notBefore, Instant notAfter, Instant now, Instant closingTime) {
    return new Finding(
        "certificate",
        Verdict.of(
            now.isBefore(notBefore) || now.isAfter(notAfter),
            notAfter.isBefore(closingTime.plus(VALIDITY_AFTER_CLOSE))),
        "valid from %s to %s; polls close at %s".formatted(notBefore, notAfter, closingTime),
        "renew it to last a week beyond the close; a running replica reloads the files");
  }

  private static Optional<InetAddress> findLocalAddress(String host) throws SocketException {
    try {
      InetAddress address = InetAddress.getAllByName(host)[0];
      return address.isAnyLocalAddress()
              || address.isLoopbackAddress()
              || NetworkInterface.getByInetAddress(address) != null
          ? Optional.of(address)
          : Optional.empty();
    } catch (UnknownHostException _) {
      return Optional.empty();
    }
  }
}
