package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.draft.SafetyRules;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Option;

/** The earlier elections whose keys a draft should not use again. */
final class EarlierManifestsOption {
  @Option(
      names = "--earlier-manifest",
      paramLabel = "FILE",
      description = "Warn of each key that this earlier election has too. Repeat it for several.")
  List<Path> files = new ArrayList<>();

  List<String> listWarnings(ElectionDraft draft) throws IOException {
    List<String> warnings = new ArrayList<>();
    for (Path file : files) {
      warnings.addAll(SafetyRules.listReusedKeys(draft, Manifest.read(file)));
    }
    return warnings;
  }
}
