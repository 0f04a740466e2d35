package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.testkit.history.format.Trustee;

/** Mixer 0 holds the first lease, and mixers 1 to 3 follow. List "n" starts with n times G. */
class EarlySendCheckerTest {
  private final LogFiles files;
  private final Map<Integer, String> sendsByMixer = new HashMap<>();
  private TestElection election;
  private ElectionDriver driver;
  private long timeMs;

  EarlySendCheckerTest(@TempDir Path directory) {
    files = new LogFiles(directory);
    grantFirstLease(TestElection.VERSION_4_RULE_SETTINGS);
  }

  @Test
  void nextMixerSendsOnlyAfterTheHoldersListAndReply() throws IOException {
    sendOutput(0, "", 10);
    sendOutput(1, "10", 11);
    sendReply(0);
    assertThat(checkSends(1)).containsExactly("shuffle_sent_before_proof");

    sendsByMixer.remove(1);
    sendOutput(1, "10", 11);
    assertThat(checkSends(1)).isEmpty();

    sendOutput(1, "20", 22);
    assertThat(checkSends(1)).containsExactly("shuffle_sent_before_proof");
  }

  @Test
  void secondMixerSendsNothingUntilItIsNext() throws IOException {
    sendOutput(1, "10", 11);
    sendReply(1);
    sendOutput(2, "11", 12);
    assertThat(checkSends(2)).containsExactly("shuffle_sent_out_of_turn");

    sendsByMixer.remove(2);
    driver.postShuffle();
    sendOutput(2, "11", 12);
    assertThat(checkSends(2)).isEmpty();
  }

  @Test
  void turnAdmitsNoSendTwoLeasesLater() throws IOException {
    sendOutput(0, "", 10);
    sendReply(0);
    driver.postShuffle();
    sendOutput(1, "10", 11);
    assertThat(checkSends(1)).isEmpty();

    driver.postShuffle();
    sendOutput(1, "10", 11);
    assertThat(checkSends(1)).containsExactly("shuffle_sent_out_of_turn");
  }

  @ParameterizedTest
  @CsvSource({"10, 11,", "10, 12, second_shuffle", "20, 22,", "20, 21, factors_reused"})
  void unloggedInputHasOneOutputAndItsOwnFactors(String input, int output, String failedCheck)
      throws IOException {
    sendOutput(0, "", 10);
    sendOutput(0, "", 20);
    sendReply(0);
    sendOutput(1, "10", 11);
    sendOutput(1, input, output);

    assertThat(checkSends(1)).isEqualTo(failedCheck == null ? List.of() : List.of(failedCheck));
  }

  @Test
  void tereliusWikstromProofAdmitsNoEarlySend() throws IOException {
    grantFirstLease(TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS);
    sendOutput(0, "", 10);
    sendReply(0);
    sendOutput(1, "10", 11);

    assertThat(checkSends(1)).containsExactly("shuffle_sent_before_lease");
  }

  private void grantFirstLease(RuleSettings rules) {
    election =
        new TestElection(
            1, 4, 2, builder -> builder.setRuleSettings(rules).setMinimumBallotCount(1));
    driver = new ElectionDriver(election);
    List<TrusteeId> mixers = IntStream.range(0, 4).mapToObj(TrusteeId::ofMixer).toList();
    driver.completeCeremony();
    driver.openPolls();
    driver.castBallot(0, 1);
    if (election.getManifest().getShuffleScheme().hasCommitments()) {
      mixers.forEach(mixer -> driver.decideCommitment(mixer, true));
    }
    driver.closePolls();
    mixers.forEach(driver::postReady);
  }

  private void sendOutput(int mixerIndex, String input, int output) throws IOException {
    byte[] point = Point.GENERATOR.multiply(Scalar.of(output)).toBytes();
    files.writeFile("mixer-%s/sent/%s".formatted(mixerIndex, output), point, point);
    recordSend(mixerIndex, "shuffle_output", input, String.valueOf(output), point.length);
  }

  private void sendReply(int mixerIndex) {
    recordSend(mixerIndex, "shuffle_reply", "", "reply", 32);
  }

  private void recordSend(int mixerIndex, String purpose, String input, String id, int recordSize) {
    String event =
        """
        {"epoch_time_ms": %s, "log_size": %s, "kind": "blob_ahead", "purpose": "%s",
         "input_hash": "%s", "blob_id": "%s", "record_size": %s}
        """
            .formatted(++timeMs, driver.getLog().size(), purpose, input, id, recordSize);
    sendsByMixer.merge(mixerIndex, event, String::concat);
  }

  /** The driver logs entries that no mixer has recorded. */
  private List<String> checkSends(int mixerIndex) throws IOException {
    for (Map.Entry<Integer, String> sends : sendsByMixer.entrySet()) {
      files.writeFile("mixer-" + sends.getKey() + "/sent.jsonl", sends.getValue().getBytes(UTF_8));
    }
    Violations violations = new Violations();
    ElectionModel model =
        new ElectionModel(files.writeArchive(election, driver.getLog()), violations);
    new TrusteeChecker(new Trustee(Trustee.MIXER, mixerIndex), files.directory(), model, violations)
        .checkSends();
    return violations.toList().stream()
        .map(Violation::check)
        .filter(check -> !check.equals("send_unrecorded"))
        .toList();
  }
}
