package org.mixvote.administration.draft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.IdentityFile;
import org.mixvote.election.participant.NodeAddresses;

/** Builds the addresses file from the addresses that the operators have signed. */
public final class AddressCollector {
  private record Entry(Path file, IdentityFile content) {}

  private AddressCollector() {}

  /**
   * Takes {@code identityFiles} in any order, and skips those without addresses or of others than
   * the manifest's nodes. Names every node whose addresses are missing. Returns the replicas, then
   * the mixers.
   */
  public static List<IdentityFile> collectAddresses(Manifest manifest, List<Path> identityFiles)
      throws IOException {
    Map<Identity, Entry> entries = new HashMap<>();
    for (Path file : identityFiles) {
      IdentityFile content = IdentityFile.read(file);
      NodeAddresses addresses = content.addresses();
      if (addresses == null) {
        continue;
      }
      Entry earlier = entries.put(content.identity(), new Entry(file, content));
      if (earlier != null && !addresses.equals(earlier.content().addresses())) {
        throw new MalformedDataException(
            "%s and %s have different addresses for '%s'; pass only the current file"
                .formatted(earlier.file(), file, content.identity().name()));
      }
    }
    List<Identity> nodes =
        Stream.concat(manifest.getReplicas().stream(), manifest.getMixers().stream()).toList();
    List<String> missingNames =
        nodes.stream()
            .filter(identity -> !entries.containsKey(identity))
            .map(identity -> "%s '%s'".formatted(identity.role(), identity.name()))
            .toList();
    if (!missingNames.isEmpty()) {
      throw new MalformedDataException(
          "no identity file has addresses for %s; each writes one with 'mixvote key identity --node HOST:PORT'"
              .formatted(String.join(", ", missingNames)));
    }
    return nodes.stream().map(node -> Objects.requireNonNull(entries.get(node)).content()).toList();
  }
}
