package org.mixvote.administration.voters;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Collects the accepted voters' languages, and envelopes to proofread. */
final class VoterSample {
  private static final int FIRST_VOTER_COUNT = 4;

  private final ValueCounts languages = new ValueCounts(Voter.MAXIMUM_COUNTED_LANGUAGE_COUNT);
  private final NavigableMap<Long, Voter> firstVoters = new TreeMap<>();
  private final Map<Integer, Map.Entry<Long, Voter>> firstVoterByLineCount = new HashMap<>();

  void addVoter(long lineNumber, Voter voter) {
    if (!voter.language().isEmpty()) {
      languages.addValue(voter.language());
    }
    firstVoters.put(lineNumber, voter);
    if (firstVoters.size() > FIRST_VOTER_COUNT) {
      firstVoters.pollLastEntry();
    }
    firstVoterByLineCount.merge(
        voter.addressLines().size(),
        Map.entry(lineNumber, voter),
        BinaryOperator.minBy(Map.Entry.comparingByKey()));
  }

  Map<String, Long> countLanguages() {
    return languages.toMap();
  }

  /** Returns the list's first envelopes, and the first with each number of lines. */
  List<List<String>> listEnvelopes() {
    Map<Long, Voter> voters = new TreeMap<>(firstVoters);
    firstVoterByLineCount.values().forEach(entry -> voters.put(entry.getKey(), entry.getValue()));
    return voters.values().stream().map(Voter::listEnvelopeLines).toList();
  }
}
