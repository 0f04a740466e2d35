package org.mixvote.election.manifest;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;

/**
 * The manifest's {@code rules.shuffle} object. The order of the components is part of the format.
 *
 * @param roundLimit present exactly for the Bayer-Groth proof
 */
public record ShuffleSettings(String proof, @Nullable Integer roundLimit) {
  public static final ShuffleSettings BAYER_GROTH =
      ofBayerGroth(ShuffleScheme.BayerGroth.DEFAULT_ROUND_LIMIT);
  public static final ShuffleSettings TERELIUS_WIKSTROM =
      new ShuffleSettings(ShuffleScheme.TereliusWikstrom.NAME, null);

  public ShuffleSettings {
    var _ = createScheme(proof, roundLimit);
  }

  public static ShuffleSettings ofBayerGroth(int roundLimit) {
    return new ShuffleSettings(ShuffleScheme.BayerGroth.NAME, roundLimit);
  }

  /** Returns the settings with the default of each absent argument. */
  public static ShuffleSettings applyDefaults(
      Optional<String> proof, Optional<Integer> roundLimit) {
    String name = proof.orElse(BAYER_GROTH.proof());
    return new ShuffleSettings(
        name,
        roundLimit.orElse(name.equals(BAYER_GROTH.proof()) ? BAYER_GROTH.roundLimit() : null));
  }

  public ShuffleScheme toScheme() {
    return createScheme(proof, roundLimit);
  }

  private static ShuffleScheme createScheme(String proof, @Nullable Integer roundLimit) {
    return switch (proof) {
      case ShuffleScheme.BayerGroth.NAME -> {
        if (roundLimit == null) {
          throw new MalformedDataException("the shuffle proof " + proof + " needs a round_limit");
        }
        yield new ShuffleScheme.BayerGroth(roundLimit);
      }
      case ShuffleScheme.TereliusWikstrom.NAME -> {
        if (roundLimit != null) {
          throw new MalformedDataException("the shuffle proof " + proof + " has no round_limit");
        }
        yield ShuffleScheme.TERELIUS_WIKSTROM;
      }
      default ->
          throw new MalformedDataException(
              "the shuffle proof is \"%s\", expected \"%s\" or \"%s\""
                  .formatted(
                      proof, ShuffleScheme.BayerGroth.NAME, ShuffleScheme.TereliusWikstrom.NAME));
    };
  }
}
