package org.mixvote.transport.resolution;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;

/**
 * Resolves names through the operating system, as other programs do. Vert.x's own DNS client
 * ignores the name service switch, and reads the hosts file and {@code resolv.conf} only once.
 */
public final class SystemResolver {
  private SystemResolver() {}

  /**
   * Shortens the JVM's name cache from 30 s, and from 10 s for a failure, to 1 s. The JVM reads
   * these properties before its first lookup.
   */
  public static void configureProcess() {
    System.setProperty("vertx.disableDnsResolver", "true");
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Returns every address of {@code host}. It blocks. */
  public static List<InetAddress> resolveHost(String host) throws UnknownHostException {
    return List.of(InetAddress.getAllByName(host));
  }

  /** Returns the first address of {@code host} that this machine has, or else its first one. */
  public static InetAddress resolveListenerHost(String host) throws UnknownHostException {
    List<InetAddress> addresses = resolveHost(host);
    return addresses.size() == 1
        ? addresses.getFirst()
        : addresses.stream()
            .filter(SystemResolver::isLocalAddress)
            .findFirst()
            .orElse(addresses.getFirst());
  }

  public static boolean isLocalAddress(InetAddress address) {
    try {
      return address.isAnyLocalAddress()
          || address.isLoopbackAddress()
          || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException _) {
      return false;
    }
  }
}
