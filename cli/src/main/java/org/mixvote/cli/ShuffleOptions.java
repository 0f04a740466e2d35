package org.mixvote.cli;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.ShuffleSettings;
import picocli.CommandLine.Option;

/** Selects the shuffle proof, like the keys of the same names in an election file. */
public final class ShuffleOptions {
  @Option(
      names = "--shuffle-proof",
      paramLabel = "NAME",
      description = "bayer-groth (the default) or terelius-wikstrom.")
  @Nullable String proof;

  @Option(
      names = "--round-limit",
      paramLabel = "R",
      description = "The round_limit of bayer-groth: 0 to 6, by default 1.")
  @Nullable Integer roundLimit;

  public ShuffleSettings toSettings() {
    try {
      return ShuffleSettings.applyDefaults(
          Optional.ofNullable(proof), Optional.ofNullable(roundLimit));
    } catch (MalformedDataException exception) {
      throw new UsageException(
          "invalid --shuffle-proof or --round-limit: " + exception.getMessage());
    }
  }
}
