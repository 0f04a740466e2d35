package org.mixvote.administration.deposit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.election.manifest.Manifest;

/** The instructions for whoever opens a deposit. */
final class DepositReadme {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private DepositReadme() {}

  static String formatText(Manifest manifest, ElectionFacts facts) throws IOException {
    Map<String, String> values =
        Map.of(
            "title", manifest.getTitle().getText("en").replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]+", " "),
            "kind", manifest.isRehearsal() ? "A REHEARSAL, not binding" : "binding",
            "election_id", manifest.getElectionId().toHex(),
            "log_size", String.valueOf(facts.outcomeLogSize()),
            "log_root", facts.outcomeLogRoot());
    try (InputStream template =
        requireNonNull(DepositReadme.class.getResourceAsStream("README.txt"))) {
      return PLACEHOLDER
          .matcher(new String(template.readAllBytes(), UTF_8).stripTrailing())
          .replaceAll(match -> Matcher.quoteReplacement(values.get(match.group(1))));
    }
  }
}
