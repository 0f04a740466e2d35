package org.mixvote.client.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.util.List;
import org.mixvote.common.Hash;

/** Manifests that match the pinned id, but break a rule of version 2 or 3. */
final class ManifestSamples {
  private ManifestSamples() {}

  static List<Sample> listInvalidSamples() {
    return List.of(
        editManifest("version-1-with-rules", "version\":2", "version\":1", "format_version"),
        editManifest("version-3-without-its-key", "version\":2", "version\":3", "format_version"),
        editManifest("unknown-version", "version\":2", "version\":99", "format_version"),
        addRule("version-2-with-verifiable-shares", "\"verifiable_shares\":true", "format_version"),
        addRule("disabled-verifiable-shares", "\"verifiable_shares\":false", "verifiable_shares"),
        addRule(
            "embargo-at-the-close", "\"embargo_time\":\"2030-06-02T18:00:00Z\"", "embargo_time"),
        editManifest("key-deadline-after-opening", "1970-", "2031-", "key_deadline"),
        editManifest(
            "tick-gap-below-minimum", "gap_ms\":13000", "gap_ms\":12999", "maximum_tick_gap_ms"));
  }

  private static Sample addRule(String name, String member, String finding) {
    return editManifest(name, "lead_ms\":0}", "lead_ms\":0}," + member, finding);
  }

  private static Sample editManifest(
      String name, String original, String replacement, String finding) {
    return Sample.of(
        name,
        run -> {
          byte[] manifest =
              new String(run.election.getManifest().toBytes(), UTF_8)
                  .replace(original, replacement)
                  .getBytes(UTF_8);
          run.pinnedElectionId = Hash.compute(manifest);
          run.archiveEdit = directory -> Files.write(directory.resolve("manifest.json"), manifest);
        },
        finding);
  }
}
