package org.mixvote.node.preflight;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.ListenerAddresses;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.transport.resolution.SystemResolver;

/** Checks a node's own addresses, ports and certificate. */
final class ListenerChecks {
  /** Voters check their receipts after the close. */
  private static final Duration VALIDITY_AFTER_CLOSE = Duration.ofDays(7);

  private static final int FIRST_UNPRIVILEGED_PORT = 1024;

  private ListenerChecks() {}

  static Finding checkListeners(ListenerAddresses own, boolean hasCertificate)
      throws SocketException {
    AddressBook addresses = own.addresses();
    TrusteeId self = own.self();
    Set<Address> plainListeners = new HashSet<>();
    addresses.findAdminAddress(self).ifPresent(plainListeners::add);
    if (!self.isMixer() && !hasCertificate) {
      plainListeners.add(addresses.replicas().get(self.index()).publicListener());
    }
    Set<Address> resolvedListeners = new LinkedHashSet<>();
    for (Address listener : addresses.getListeners(self)) {
      InetAddress host = own.resolver().apply(listener.host()).orElse(null);
      if (host == null
          || !SystemResolver.isLocalAddress(host)
          || !resolvedListeners.add(listener.toListener(host.getHostAddress()))) {
        return new Finding(
            "listeners",
            Verdict.FAIL,
            listener + " is not a distinct address of this machine",
            "correct this node's entry in the addresses file; behind NAT, give it a bind_host");
      }
      if (plainListeners.contains(listener) && !host.isLoopbackAddress()) {
        return new Finding(
            "listeners",
            Verdict.FAIL,
            listener + " would serve plain HTTP beyond loopback",
            "keep admin on 127.0.0.1, and give a public_listener --certificate and --certificate-key");
      }
    }
    return checkReachability(own, self + " listens on " + resolvedListeners);
  }

  /** Binds and releases each listener of a stopped node. */
  static Finding checkPorts(List<Address> listeners) {
    List<String> failures = new ArrayList<>();
    boolean hasFailed = false;
    for (Address listener : listeners) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(
            new InetSocketAddress(
                SystemResolver.resolveListenerHost(listener.host()), listener.port()));
      } catch (IOException failure) {
        failures.add("cannot bind " + listener + ": " + Finding.describeFailure(failure));
        hasFailed |= listener.port() >= FIRST_UNPRIVILEGED_PORT;
      }
    }
    return new Finding(
        "ports",
        Verdict.of(hasFailed, !failures.isEmpty()),
        failures.isEmpty() ? "every listener can be bound" : String.join("; ", failures),
        "stop the program that holds the port, unless it is this node starting; a port below 1024 needs CAP_NET_BIND_SERVICE, which the systemd unit grants");
  }

  static Finding checkCertificate(
      Collection<String> defects, Instant notAfter, Instant closingTime) {
    if (!defects.isEmpty()) {
      return new Finding(
          "certificate",
          Verdict.FAIL,
          String.join("; ", defects),
          "install a current certificate for public_url with its intermediates; name a private issuer in SSL_CERT_FILE");
    }
    return new Finding(
        "certificate",
        Verdict.of(false, notAfter.isBefore(closingTime.plus(VALIDITY_AFTER_CLOSE))),
        "valid until %s; polls close at %s".formatted(notAfter, closingTime),
        "renew it to last a week beyond the close; a running replica reloads the files");
  }

  private static Finding checkReachability(ListenerAddresses own, String detail) {
    try {
      own.requireReachableListeners();
    } catch (IOException failure) {
      return new Finding("listeners", Verdict.FAIL, detail, Finding.describeFailure(failure));
    }
    if (own.findIsolatedListener().isPresent()) {
      return new Finding(
          "listeners",
          Verdict.WARN,
          detail,
          "peers on other machines reach a loopback address only through a tunnel");
    }
    return new Finding(
        "listeners",
        Verdict.of(false, own.addresses().findAdminAddress(own.self()).isEmpty()),
        detail,
        "add an admin address on loopback, for metrics, health checks and backups while running");
  }
}
