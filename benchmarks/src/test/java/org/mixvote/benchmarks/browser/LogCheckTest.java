package org.mixvote.benchmarks.browser;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.entry.BallotEntry;

class LogCheckTest {
  private static final byte[] OTHER_ENTRY = {0, 1};

  /** Ballots 0 and 1 have receipts for the indexes 0 and 2, 2 has none, and 3 was never sent. */
  @ParameterizedTest
  @CsvSource({
    "0 - 1, true",
    "0 2 1, true",
    "0 -, false",
    "0 1 -, false",
    "0 - 1 1, false",
    "0 2 1 2, false",
    "0 3 1, false"
  })
  void passesOnlyIfTheLogMatchesTheRecords(
      String log, boolean isExpectedToPass, @TempDir Path directory) throws IOException {
    byte[] bytes = new byte[4 * BallotEntry.BYTE_COUNT];
    for (int index = 0; index < 4; index++) {
      byte[] prefix = {BallotEntry.TYPE, 1, (byte) index};
      System.arraycopy(prefix, 0, bytes, index * BallotEntry.BYTE_COUNT, prefix.length);
    }
    Files.write(BallotStore.getBallotFile(directory, 0), bytes);
    BallotStore ballots = new BallotStore(directory, 0);
    ballots.recordLogIndex(0, 0);
    ballots.recordLogIndex(1, 2);
    ballots.recordLogIndex(2, BallotStore.UNACKNOWLEDGED);
    LogCheck check = new LogCheck();
    check.addRecords(new BallotStore(directory, 0));

    for (String entry : log.split(" ", -1)) {
      check.checkEntry(
          entry.equals("-") ? OTHER_ENTRY : ballots.getBallot(Integer.parseInt(entry)));
    }

    assertThat(check.hasPassed()).isEqualTo(isExpectedToPass);
  }
}
