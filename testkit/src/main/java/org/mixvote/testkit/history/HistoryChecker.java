package org.mixvote.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Tally;
import org.mixvote.testkit.history.format.Trustee;

/**
 * Checks a recorded run against the promises in design/promises.md. This package is written from
 * docs/specification and uses no other mixvote code, so it does not inherit the servers' bugs.
 */
public final class HistoryChecker {
  private final Path directory;
  private final Violations violations;
  private final Archive archive;
  private final ElectionModel election;

  private HistoryChecker(Path directory, Violations violations) throws IOException {
    this.directory = directory;
    this.violations = violations;
    archive = new Archive(directory.resolve("archive"));
    election = new ElectionModel(archive, violations);
  }

  /** Returns the violations in the run that {@code run-scenario} left in {@code dataDirectory}. */
  public static List<Violation> findViolations(Path dataDirectory) {
    Violations violations = new Violations();
    try {
      new HistoryChecker(dataDirectory, violations).checkRun();
    } catch (IOException | RuntimeException exception) {
      // A record that cannot be checked to its end must not pass, nor hide the findings so far.
      violations.require(false, Check.RECORD_UNREADABLE, exception);
    }
    return violations.toList();
  }

  private void checkRun() throws IOException {
    LogChecker log = new LogChecker(archive, violations);
    VoterChecker voters = new VoterChecker(election, log, violations);
    List<List<Integer>> answers =
        voters.checkHistory(directory.resolve("history.jsonl"), listMarkingVoters());
    log.checkReaders(directory.resolve("checkpoints.jsonl"), voters.outcomeEpochTimeMs);
    List<Trustee> honestTrustees = listHonestTrustees();
    for (Trustee trustee : honestTrustees) {
      new TrusteeChecker(trustee, directory, election, violations).checkSends();
    }
    List<Entry> results =
        election.listEntries(Entry.RESULT).stream()
            .filter(result -> honestTrustees.contains(result.getAuthor()) || isCertified(result))
            .toList();
    Tally expected = Tally.countAnswers(archive.manifest, answers);
    for (Entry result : results) {
      violations.require(
          Tally.fromResult(result).equals(expected), Check.TALLY_DIFFERS_FROM_VOTES, result);
    }
    violations.require(
        voters.outcomeEpochTimeMs == Long.MAX_VALUE
            || election.tooFewBallots
            || election.cancelled
            || results.stream().anyMatch(this::isCertified),
        Check.OUTCOME_MISSING,
        "the archive");
    for (Entry accusation : election.listEntries(Entry.ACCUSATION)) {
      violations.require(
          !honestTrustees.contains(accusation.getAuthor())
              || !honestTrustees.contains(accusation.openBody().readTrustee()),
          Check.HONEST_TRUSTEE_ACCUSED,
          accusation);
    }
    new EntryChecker(archive, election, violations).checkEntries();
    new ShuffleChecker(archive, election).checkShuffles(violations);
    if (!results.isEmpty()) {
      new DecryptionChecker(archive, election).checkResults(results, violations);
    }
  }

  private boolean isCertified(Entry result) {
    return election.listEntries(Entry.RESULT).stream()
            .filter(other -> Tally.fromResult(other).equals(Tally.fromResult(result)))
            .map(Entry::getAuthor)
            .distinct()
            .count()
        >= archive.getQuorumSize();
  }

  private JsonNode readFaults() throws IOException {
    return new JsonMapper().readTree(directory.resolve("faults-fired.json").toFile());
  }

  private Set<Integer> listMarkingVoters() throws IOException {
    return readFaults().path("faults").findValues("voter").stream()
        .map(JsonNode::asInt)
        .collect(Collectors.toSet());
  }

  private List<Trustee> listHonestTrustees() throws IOException {
    List<Trustee> trustees = archive.listTrustees(Trustee.MIXER, Trustee.REPLICA);
    for (JsonNode node : readFaults().required("byzantine_nodes")) {
      trustees.remove(new Trustee(node.required("role").asText(), node.required("index").asInt()));
    }
    return trustees;
  }
}
