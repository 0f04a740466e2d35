package org.mixvote.replica.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;

/**
 * What the {@code election.json} beside the voting page tells it.
 *
 * @param statusUrls the mirrors of the signed status
 */
public record PageConfiguration(Manifest manifest, List<URI> replicaUrls, List<URI> statusUrls) {
  public static final String FILE_NAME = "election.json";

  /** The file holds the manifest as a string, whose escapes can double its size. */
  public static final int MAXIMUM_BYTE_COUNT = 3 * Manifest.MAXIMUM_BYTE_COUNT;

  private static final int FORMAT_VERSION = 1;

  private record Document(
      int formatVersion,
      Hash electionId,
      List<String> replicas,
      @Nullable List<String> statusUrls,
      String manifest) {}

  public PageConfiguration {
    for (URI url : Stream.concat(replicaUrls.stream(), statusUrls.stream()).toList()) {
      if (UrlAuthority.ofHttpUrl(url).host().contains("_")) {
        throw new MalformedDataException(
            "the host of %s has an underscore, which the voting page's content security policy cannot admit"
                .formatted(url));
      }
    }
  }

  public byte[] toJson() {
    return Json.encodePretty(
        new Document(
            FORMAT_VERSION,
            manifest.getElectionId(),
            replicaUrls.stream().map(URI::toString).toList(),
            statusUrls.isEmpty() ? null : statusUrls.stream().map(URI::toString).toList(),
            new String(manifest.toBytes(), UTF_8)));
  }

  /** Returns the part of a content security policy that confines the page to these servers. */
  public String formatPolicy() {
    return Stream.concat(replicaUrls.stream(), statusUrls.stream())
        .map(url -> url.getScheme() + "://" + url.getRawAuthority())
        .collect(Collectors.joining(" ", "connect-src 'self' ", "; frame-ancestors 'none'"));
  }
}
