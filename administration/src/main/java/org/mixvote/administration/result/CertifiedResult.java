package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.election.result.NamedTally;
import org.mixvote.election.result.Outcome;

/** An outcome that the log fixed and that an audit recomputed. No other can be exported. */
public final class CertifiedResult {
  private final AuditedElection election;

  private CertifiedResult(AuditedElection election) {
    this.election = election;
  }

  public static CertifiedResult from(AuditReport report) {
    return new CertifiedResult(
        report
            .election()
            .orElseThrow(
                () ->
                    new VerificationException(
                        "result.unverified", report.getFailure().orElseThrow())));
  }

  /**
   * Writes JSON, CSV and a certificate in each language to a new directory; returns the names. The
   * certificates state times in {@code zone}, or else at the manifest's UTC offsets.
   */
  public List<String> writeFiles(Path outputDirectory, SpreadsheetCsv csv, Optional<ZoneId> zone)
      throws IOException {
    ZoneId openingZone = zone.orElse(election.manifest().getOpeningTime().getOffset());
    ZoneId closingZone = zone.orElse(election.manifest().getClosingTime().getOffset());
    ResultDocument document = ResultDocument.from(election);
    Map<String, byte[]> contents = new LinkedHashMap<>();
    contents.put("result.json", Json.encodePretty(document));
    if (document.outcome() == Outcome.CERTIFIED) {
      contents.put("result.csv", document.formatCsv(csv).getBytes(UTF_8));
    }
    for (Language language : Language.listOffered(document.title())) {
      contents.put(
          "certificate-" + language.getTag() + ".html",
          new ResultCertificate(document, language, openingZone, closingZone)
              .formatHtml()
              .getBytes(UTF_8));
    }
    DurableFiles.createDirectory(outputDirectory);
    for (Map.Entry<String, byte[]> file : contents.entrySet()) {
      DurableFiles.writeFile(outputDirectory.resolve(file.getKey()), file.getValue());
    }
    return List.copyOf(contents.keySet());
  }

  public boolean isCancelled() {
    return election.outcomeSnapshot().isCancelled();
  }

  /** Returns no tallies unless the outcome is {@code certified}. */
  public Map<String, NamedTally> getNamedTallies() {
    return election
        .outcomeTranscript()
        .tally()
        .map(tally -> tally.toNamedTallies(election.manifest()))
        .orElse(Map.of());
  }
}
