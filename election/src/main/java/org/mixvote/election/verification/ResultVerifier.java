package org.mixvote.election.verification;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EntryHeader;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;

/**
 * {@code result.plaintexts} and {@code result.tally}: the Result entries against the plaintexts.
 */
final class ResultVerifier {
  private ResultVerifier() {}

  /** Returns the invalid entries after the seal, or throws if the certified result is unproven. */
  static List<Misconduct> verifyResults(
      ElectionSnapshot snapshot, Tally certifiedTally, DecryptionVerifier.Report decryption) {
    List<Misconduct> misconduct = listMisconduct(snapshot, decryption);
    if (decryption.tally().isEmpty()) {
      throw createFailure(
          snapshot,
          "result.plaintexts",
          "the shards %s have no proven plaintexts".formatted(decryption.unprovenShardIndexes()),
          misconduct);
    }
    Tally provenTally = decryption.tally().get();
    if (!certifiedTally.equals(provenTally)) {
      throw createFailure(
          snapshot,
          "result.tally",
          describeDifferences(snapshot.manifest(), certifiedTally, provenTally),
          misconduct);
    }
    return misconduct;
  }

  /** Returns the invalid entries after the seal. Totals are judged once every shard is proven. */
  static List<Misconduct> listMisconduct(
      ElectionSnapshot snapshot, DecryptionVerifier.Report decryption) {
    List<Misconduct> misconduct = new ArrayList<>(decryption.misconduct());
    for (Logged<ResultMessage> result : snapshot.count().results()) {
      Tally postedTally = result.message().tally();
      decryption
          .tally()
          .filter(provenTally -> !provenTally.equals(postedTally))
          .map(provenTally -> describeDifferences(snapshot.manifest(), postedTally, provenTally))
          .ifPresent(
              differences ->
                  misconduct.add(
                      Misconduct.of(
                          result, new VerificationException("result.tally", differences))));
    }
    return misconduct;
  }

  private static FaultyEntryException createFailure(
      ElectionSnapshot snapshot, String checkName, String reason, List<Misconduct> misconduct) {
    List<Logged<ResultMessage>> results =
        snapshot.count().results().stream()
            .filter(result -> result.message().tally().equals(snapshot.getTally().orElseThrow()))
            .toList();
    Logged<ResultMessage> last = results.getLast();
    return new FaultyEntryException(
        checkName,
        "%s certified a result at log entry %s, but %s"
            .formatted(results.stream().map(Logged::author).toList(), last.logIndex(), reason),
        new EntryHeader(last.logIndex(), "result", last.author().toString()),
        misconduct);
  }

  private static String describeDifferences(
      Manifest manifest, Tally postedTally, Tally provenTally) {
    Map<String, Long> postedTotals = listTotals(manifest, postedTally);
    return listTotals(manifest, provenTally).entrySet().stream()
        .filter(total -> !total.getValue().equals(postedTotals.get(total.getKey())))
        .map(
            total ->
                "%s %s, not %s"
                    .formatted(total.getValue(), total.getKey(), postedTotals.get(total.getKey())))
        .collect(Collectors.joining("; ", "the plaintexts give ", ""));
  }

  private static Map<String, Long> listTotals(Manifest manifest, Tally tally) {
    Map<String, Long> totals = new LinkedHashMap<>();
    totals.put("invalid", tally.invalidBallotCount());
    tally
        .toNamedTallies(manifest)
        .forEach(
            (questionId, question) -> {
              question
                  .choices()
                  .forEach(
                      (choiceId, count) ->
                          totals.put(
                              "for %s in question %s".formatted(choiceId, questionId), count));
              totals.put("blank in question " + questionId, question.blank());
            });
    return totals;
  }
}
