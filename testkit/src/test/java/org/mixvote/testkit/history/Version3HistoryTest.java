package org.mixvote.testkit.history;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.testkit.history.format.Entry;

/** Alters copies of one real run of manifest version 3, for the rules of its shuffle proof. */
class Version3HistoryTest {
  @TempDir static Path recording;
  private final RunEditor run;

  Version3HistoryTest(@TempDir Path directory) throws IOException {
    Directories.copyDirectory(recording.resolve("data"), directory);
    run = new RunEditor(directory);
  }

  @BeforeAll
  static void recordRun() throws Exception {
    RecordedRuns.recordRun(
        recording,
        """
        {"manifest_version": 3, "replica_count": 1, "mixer_count": 3, "faults": [
          {"phase": "mixing", "role": "mixer", "index": 0, "action": "cheat",
           "mode": "replace_ciphertext"}]}
        """);
  }

  @Test
  void acceptsUnalteredRun() {
    assertThat(run.listFailedChecks()).isEmpty();
  }

  @Test
  void reportsAShuffleWhoseCommitmentLacksProofOfAuthorship() throws IOException {
    run.editLog(
        log ->
            log.stream()
                .filter(entry -> entry.getType() == Entry.COMMITMENT)
                .forEach(RunEditor::flipLastBitOfBody));
    assertThat(HistoryChecker.findViolations(run.directory()))
        .anyMatch(violation -> violation.message().contains("commitment.authorship"));
  }

  @Test
  void reportsASecondReplyForOneInput() throws IOException {
    run.appendSend("shuffle_reply", event -> event.put("blob_id", "ab".repeat(32)));
    assertThat(run.listFailedChecks()).containsExactly("second_shuffle");
  }

  @Test
  void reportsAShareThatPrecedesAShufflesVerification() throws IOException {
    run.appendSend(
        "decryption_share", event -> event.withArrayProperty("valid_shuffle_markers").remove(0));
    assertThat(run.listFailedChecks()).containsExactly("decryption_before_verification");
  }
}
