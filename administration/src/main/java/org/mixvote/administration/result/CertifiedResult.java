package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.election.result.NamedTally;
import org.mixvote.election.result.Tally;

/** A tally that the replicas certified and that an audit recomputed. No other can be exported. */
public final class CertifiedResult {
  private final AuditedElection election;
  private final Tally tally;

  private CertifiedResult(AuditedElection election, Tally tally) {
    this.election = election;
    this.tally = tally;
  }

  public static CertifiedResult from(AuditReport report) {
    AuditedElection election =
        report
            .election()
            .orElseThrow(
                () ->
                    new VerificationException(
                        "result.unverified", report.getFailure().orElseThrow()));
    Tally tally =
        election
            .transcript()
            .tally()
            .orElseThrow(
                () ->
                    new VerificationException(
                        "result.too_few_ballots",
                        "polls closed with fewer than %s ballots, so there is no result"
                            .formatted(election.manifest().getMinimumBallotCount())));
    return new CertifiedResult(election, tally);
  }

  /** Writes JSON, CSV and a certificate in each language to a new directory; returns the names. */
  public List<String> writeFiles(Path outputDirectory, SpreadsheetCsv csv) throws IOException {
    ResultDocument document = ResultDocument.from(election, tally);
    Map<String, byte[]> contents = new LinkedHashMap<>();
    contents.put("result.json", Json.encodePretty(document));
    contents.put("result.csv", document.formatCsv(csv).getBytes(UTF_8));
    for (Language language : Language.listOffered(document.title())) {
      contents.put(
          "certificate-" + language.getTag() + ".html",
          new ResultCertificate(document, language).formatHtml().getBytes(UTF_8));
    }
    DurableFiles.createDirectory(outputDirectory);
    for (Map.Entry<String, byte[]> file : contents.entrySet()) {
      DurableFiles.writeFile(outputDirectory.resolve(file.getKey()), file.getValue());
    }
    return List.copyOf(contents.keySet());
  }

  public Map<String, NamedTally> getNamedTallies() {
    return tally.toNamedTallies(election.manifest());
  }
}
