package org.mixvote.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.resolution.SystemResolver;

/** Checks where a node's listeners would bind. {@code run} and preflight share it. */
public record ListenerAddresses(
    AddressBook addresses, TrusteeId self, Function<String, Optional<InetAddress>> resolver) {
  public ListenerAddresses(AddressBook addresses, TrusteeId self) {
    this(addresses, self, ListenerAddresses::resolveHost);
  }

  /** Returns a listener for peers that is on loopback although some peer is on another machine. */
  public Optional<Address> findIsolatedListener() {
    Stream<Address> listeners =
        self.isMixer()
            ? Stream.of(addresses.getNodeListener(self))
            : Stream.of(
                addresses.getNodeListener(self),
                addresses.replicas().get(self.index()).getConsensusListener());
    return listeners.filter(this::isLoopback).findFirst().filter(_ -> hasRemotePeer());
  }

  /**
   * Refuses a host name that this machine maps to loopback, as Debian does with its own. An
   * explicit loopback address may be the end of a tunnel.
   */
  public void requireReachableListeners() throws IOException {
    Optional<String> host =
        findIsolatedListener()
            .map(Address::host)
            .filter(name -> !name.matches("localhost|[0-9.:]+"));
    if (host.isPresent()) {
      throw new IOException(
          "%s resolves to %s on this machine, where no peer can connect: correct /etc/hosts, or add \"bind_host\": \"0.0.0.0\" to the entry of %s in the addresses file"
              .formatted(
                  host.get(), resolver.apply(host.get()).orElseThrow().getHostAddress(), self));
    }
  }

  private boolean hasRemotePeer() {
    return !Stream.concat(
            addresses.replicas().stream().map(ReplicaAddresses::node),
            addresses.mixers().stream().map(MixerAddresses::node))
        .allMatch(this::isLoopback);
  }

  private boolean isLoopback(Address address) {
    return resolver.apply(address.host()).filter(InetAddress::isLoopbackAddress).isPresent();
  }

  private static Optional<InetAddress> resolveHost(String host) {
    try {
      return Optional.of(SystemResolver.resolveListenerHost(host));
    } catch (UnknownHostException _) {
      return Optional.empty();
    }
  }
}
