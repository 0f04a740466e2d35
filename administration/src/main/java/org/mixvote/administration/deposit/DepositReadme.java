package org.mixvote.administration.deposit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleScheme;

/** The instructions for whoever opens a deposit. */
final class DepositReadme {
  /** The limit in web/src/verifier/limits.ts. */
  private static final int MAXIMUM_TERELIUS_WIKSTROM_ROLL_SIZE = 250_000;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private DepositReadme() {}

  static String formatText(Manifest manifest, ElectionFacts facts) throws IOException {
    Map<String, String> values =
        Map.of(
            "title", manifest.getTitle().getText("en").replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]+", " "),
            "kind", manifest.isRehearsal() ? "A REHEARSAL, not binding" : "binding",
            "election_id", manifest.getElectionId().toHex(),
            "log_size", String.valueOf(facts.outcomeLogSize()),
            "log_root", facts.outcomeLogRoot(),
            "warning",
                findWarning(manifest.getShuffleScheme(), manifest.getRollSize())
                    .map("\nWarning: %s.\n"::formatted)
                    .orElse(""));
    try (InputStream template =
        requireNonNull(DepositReadme.class.getResourceAsStream("README.txt"))) {
      return PLACEHOLDER
          .matcher(new String(template.readAllBytes(), UTF_8).stripTrailing())
          .replaceAll(match -> Matcher.quoteReplacement(values.get(match.group(1))));
    }
  }

  /** Returns why the deposited verifier would refuse the election, if it would. */
  static Optional<String> findWarning(ShuffleScheme scheme, int rollSize) {
    return scheme instanceof ShuffleScheme.TereliusWikstrom
            && rollSize > MAXIMUM_TERELIUS_WIKSTROM_ROLL_SIZE
        ? Optional.of(
            "verify.mjs refuses a Terelius-Wikström election of more than %s voters, so this one needs 'mixvote audit', whose package should be among the attachments"
                .formatted(MAXIMUM_TERELIUS_WIKSTROM_ROLL_SIZE))
        : Optional.empty();
  }
}
