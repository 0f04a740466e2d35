package org.mixvote.election.state;

import java.util.List;
import java.util.function.UnaryOperator;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

/** One election of 7 replicas and 5 mixers, at the stages from which the state tests start. */
final class Scenarios {
  static final int ROLL_SIZE = 6;
  static final int BALLOT_COUNT = 3;
  static final TestElection ELECTION = createElection(builder -> builder);
  static final Manifest MANIFEST = ELECTION.getManifest();
  static final PlaceholderMessages PLACEHOLDERS = new PlaceholderMessages(ELECTION);
  static final List<TrusteeId> MIXERS = MANIFEST.getCommittee(Role.MIXER).getMembers();
  static final List<TrusteeId> REPLICAS = MANIFEST.getCommittee(Role.REPLICA).getMembers();

  private static final List<byte[]> OPEN_LOG;
  private static final List<byte[]> CLOSED_LOG = createClosedLog(ELECTION);

  static {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    OPEN_LOG = driver.getLog();
  }

  private Scenarios() {}

  /** Returns an election with the same keys and roll as {@link #ELECTION}. */
  static TestElection createElection(UnaryOperator<ManifestBuilder> settings) {
    return new TestElection(7, 5, ROLL_SIZE, builder -> settings.apply(applySettings(builder)));
  }

  static ManifestBuilder applySettings(ManifestBuilder builder) {
    return builder
        .setMinimumBallotCount(BALLOT_COUNT)
        .setRuleSettings(
            TestElection.RULE_SETTINGS.withCascade(TestElection.CASCADE_WITH_DEADLINE));
  }

  /** Returns a log that ends with the close, and in which every commitment is accepted. */
  static List<byte[]> createClosedLog(TestElection election) {
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    election.getManifest().getTrustees().forEach(trustee -> driver.decideCommitment(trustee, true));
    castAndClose(driver);
    return driver.getLog();
  }

  /** Polls are open; there is no ballot and no commitment. */
  static ElectionDriver startOpen() {
    return new ElectionDriver(ELECTION, OPEN_LOG);
  }

  /** Polls have just closed, and every trustee's commitment is accepted. */
  static ElectionDriver startClosed() {
    return new ElectionDriver(ELECTION, CLOSED_LOG);
  }

  static void castAndClose(ElectionDriver driver) {
    for (int rollIndex = 0; rollIndex < BALLOT_COUNT; rollIndex++) {
      driver.castBallot(rollIndex, 1);
    }
    driver.closePolls();
  }

  static Tally createTally(long yesCount, long noCount) {
    return new Tally(BALLOT_COUNT, 0, List.of(new QuestionTally(List.of(yesCount, noCount), 0)));
  }
}
