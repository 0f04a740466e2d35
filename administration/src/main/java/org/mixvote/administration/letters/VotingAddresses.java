package org.mixvote.administration.letters;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;

/**
 * Where a letter tells its voter to vote and to check.
 *
 * @param secondPage the voting page on another host, for when the first is down
 * @param checker the page at another operator, for checking a receipt or a device
 * @param servers the replicas, for a saved copy of the page and for {@code mixvote vote}
 * @param pageHash the published SHA-256 hash of the voting page
 */
public record VotingAddresses(
    URI page,
    Optional<URI> secondPage,
    Optional<URI> checker,
    List<URI> servers,
    Optional<Hash> pageHash) {
  private static final int MAXIMUM_URL_LENGTH = 100;
  private static final Set<String> LOOPBACK_HOSTS = Set.of("127.0.0.1", "localhost", "[::1]");

  public VotingAddresses {
    servers = List.copyOf(servers);
    requirePageUrl("the page's URL", page);
    secondPage.ifPresent(url -> requirePageUrl("the second page's URL", url));
    checker.ifPresent(url -> requirePageUrl("the checker's URL", url));
    List<String> hosts =
        Stream.of(Optional.of(page), secondPage, checker)
            .flatMap(Optional::stream)
            .map(VotingAddresses::identifyHost)
            .toList();
    if (Set.copyOf(hosts).size() < hosts.size()) {
      throw new MalformedDataException(
          "the page, the second page and the checker are on %s, expected a different host for each"
              .formatted(hosts));
    }
  }

  public static VotingAddresses of(URI page) {
    return new VotingAddresses(
        page, Optional.empty(), Optional.empty(), List.of(), Optional.empty());
  }

  String formatServers() {
    return servers.stream().map(URI::toString).collect(Collectors.joining(" "));
  }

  /** A rehearsal on one machine has only ports to tell its hosts apart. */
  private static String identifyHost(URI url) {
    return LOOPBACK_HOSTS.contains(url.getHost())
        ? url.getAuthority()
        : url.getHost().toLowerCase(Locale.ROOT);
  }

  private static void requirePageUrl(String name, URI url) {
    boolean isSecure =
        url.getHost() != null
            && ("https".equals(url.getScheme())
                || ("http".equals(url.getScheme()) && LOOPBACK_HOSTS.contains(url.getHost())));
    if (!isSecure || url.getRawFragment() != null || url.getRawUserInfo() != null) {
      throw new MalformedDataException(
          "%s is %s, expected an https URL without a fragment or a user name".formatted(name, url));
    }
    Constraints.requireRange(
        "length of " + name, url.toASCIIString().length(), 1, MAXIMUM_URL_LENGTH);
  }
}
