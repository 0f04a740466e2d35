package org.mixvote.transport.admission;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.mixvote.tlog.key.VerifyingKey;

/**
 * The party that is charged for a shared resource.
 *
 * @param groups the nested groups that contain the client, from its network to the client itself
 */
public record ClientId(List<String> groups) {
  private static final Set<InetAddress> LOCALHOST =
      Set.of(InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("::1"));

  /** 64:ff9b::/96 (RFC 6052) and 64:ff9b:1::/48 (RFC 8215) end in the client's IPv4 address. */
  private static final List<String> NAT64_PREFIXES =
      List.of("0064ff9b0000000000000000", "0064ff9b0001");

  private static final int IPV4_DIGIT_COUNT = 8;

  public static ClientId ofName(String name) {
    return new ClientId(List.of(name));
  }

  static ClientId ofKey(VerifyingKey key) {
    return ofName(key.toHex());
  }

  /** Returns an IPv4 address within its /24, or an IPv6 /64 within its /48. */
  public static ClientId ofAddress(InetAddress address) {
    String digits = HexFormat.of().formatHex(address.getAddress());
    if (digits.length() > IPV4_DIGIT_COUNT
        && NAT64_PREFIXES.stream().noneMatch(digits::startsWith)) {
      return new ClientId(List.of(digits.substring(0, 48 / 4), digits.substring(0, 64 / 4)));
    }
    String ipv4Digits = digits.substring(digits.length() - IPV4_DIGIT_COUNT);
    return new ClientId(List.of(ipv4Digits.substring(0, 24 / 4), ipv4Digits));
  }

  /** Each connection from a proxy or from localhost is a client, since many share that address. */
  static ClientId ofSocket(InetSocketAddress peer, boolean isProxy) {
    return isProxy || isLocalhost(peer.getAddress())
        ? ofName(peer.toString())
        : ofAddress(peer.getAddress());
  }

  static boolean isLocalhost(InetAddress address) {
    return LOCALHOST.contains(address);
  }

  public String getNetwork() {
    return groups.getFirst();
  }

  ClientId nestInGroup(String group) {
    return new ClientId(Stream.concat(Stream.of(group), groups.stream()).toList());
  }

  /** Omits the address, which must not reach a log. */
  @Override
  public String toString() {
    return "client";
  }
}
