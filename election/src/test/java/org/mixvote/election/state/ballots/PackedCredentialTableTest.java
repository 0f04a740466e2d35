package org.mixvote.election.state.ballots;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.state.ballots.CredentialTable.BallotRow;
import org.mixvote.tlog.blob.MemoryBlob;

class PackedCredentialTableTest {
  private static final int ROLL_SIZE = 200_000;

  /** The ciphertexts and the metadata of this many voters each take more than one page. */
  private static final int VOTER_COUNT = 110_000;

  private final Random random = new Random(1);
  private final CredentialTable table =
      new PackedCredentialTable(Roll.of(new byte[33 * ROLL_SIZE]));
  private final SortedMap<Integer, BallotRow> currentRows = new TreeMap<>();
  private final List<BallotRow> replacedRows = new ArrayList<>();

  @Test
  void rowsAndEphemeralKeysFollowRevotesBeforeAndAfterIndexing() {
    castUntil(table, VOTER_COUNT / 2);
    assertContent();
    castUntil(table, VOTER_COUNT);
    assertContent();
  }

  @Test
  void inputHasEachCurrentCiphertextInRollOrderAlsoInAnOverlay() {
    castUntil(table, 20_000);
    assertInput(table);
    CredentialTable overlay = new OverlayCredentialTable(table);
    assertInput(overlay);
    castUntil(overlay, 20_500);
    assertInput(overlay);
  }

  @Test
  void inputOfAFewBallotsSkipsEmptyGroups() {
    putBallot(table, ROLL_SIZE - 1);
    castUntil(table, 5);
    assertInput(table);
  }

  private void castUntil(CredentialTable target, int voterCount) {
    while (currentRows.size() < voterCount) {
      putBallot(target, random.nextInt(ROLL_SIZE));
    }
  }

  private void putBallot(CredentialTable target, int rollIndex) {
    byte[] ciphertext = new byte[66];
    random.nextBytes(ciphertext);
    LoggedBallot ballot = new LoggedBallot(Hash.compute(ciphertext), random.nextLong(1L << 36));
    BallotRow row = new BallotRow(ballot, ciphertext, random.nextBoolean() ? 0 : random.nextLong());
    target.putBallot(rollIndex, row);
    BallotRow replaced = currentRows.put(rollIndex, row);
    if (replaced != null) {
      replacedRows.add(replaced);
    }
  }

  private void assertContent() {
    for (int rollIndex = 0; rollIndex < ROLL_SIZE; rollIndex++) {
      BallotRow expected = currentRows.get(rollIndex);
      assertThat(
              table
                  .findBallot(rollIndex)
                  .map(PackedCredentialTableTest::listValues)
                  .orElse(List.of()))
          .isEqualTo(expected == null ? List.of() : listValues(expected));
    }
    assertThat(currentRows.values())
        .allMatch(row -> table.hasEphemeralKey(row.getEphemeralKeyBytes()));
    assertThat(replacedRows)
        .isNotEmpty()
        .noneMatch(row -> table.hasEphemeralKey(row.getEphemeralKeyBytes()));
  }

  private static List<Object> listValues(BallotRow row) {
    return List.of(row.ballot(), Hash.compute(row.ciphertextBytes()), row.refillTimeMs());
  }

  private void assertInput(CredentialTable source) {
    ByteArrayOutputStream points = new ByteArrayOutputStream();
    for (int offset : List.of(0, 33)) {
      currentRows.values().forEach(row -> points.write(row.ciphertextBytes(), offset, 33));
    }
    byte[] expected = points.toByteArray();
    CascadeInput input = new CascadeInput(source, ROLL_SIZE, currentRows.size());

    assertThat(input.getHash()).isEqualTo(MemoryBlob.of(33, expected).getReference().id());
    for (int attempt = 0; attempt < 200; attempt++) {
      int from = random.nextInt(input.getRecordCount());
      int count = random.nextInt(Math.min(300, input.getRecordCount() - from) + 1);
      assertThat(input.readRecords(from, count))
          .isEqualTo(Arrays.copyOfRange(expected, 33 * from, 33 * (from + count)));
    }
  }
}
