package org.mixvote.election.state.ballots;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.manifest.Roll;
import org.mixvote.math.Point;
import org.mixvote.tlog.cache.EntrySummary;

/**
 * The applied credentials, with no object per ballot: 39 bytes for each roll index, its key
 * included, and 110 more for each that has voted.
 */
public final class PackedCredentialTable implements CredentialTable {
  /** What the cascade's input does not need. */
  private record CastingData(
      Roll roll,
      Map<Integer, KeyRow> changedKeys,
      BallotMetadata metadata,
      EphemeralKeyIndex ephemeralKeys) {}

  private final CurrentCiphertexts ciphertexts;
  private @Nullable CastingData castingData;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int preloadedSum;

  public PackedCredentialTable(Roll roll) {
    ciphertexts = new CurrentCiphertexts(roll.getSize());
    castingData =
        new CastingData(
            roll,
            new HashMap<>(),
            new BallotMetadata(roll.getSize()),
            new EphemeralKeyIndex(ciphertexts, roll.getSize()));
  }

  @Override
  public KeyRow getKey(int rollIndex) {
    return findChangedKey(rollIndex)
        .orElseGet(
            () ->
                new KeyRow(getCastingData().roll().getKeyBytes(rollIndex), 0, 0, Optional.empty()));
  }

  @Override
  public Optional<KeyRow> findChangedKey(int rollIndex) {
    return Optional.ofNullable(getCastingData().changedKeys().get(rollIndex));
  }

  @Override
  public void putKey(int rollIndex, KeyRow row) {
    getCastingData().changedKeys().put(rollIndex, row);
  }

  @Override
  public boolean hasBallot(int rollIndex) {
    return ciphertexts.findRow(rollIndex) != CurrentCiphertexts.NO_ROW;
  }

  @Override
  public boolean hasEphemeralKey(byte[] key) {
    return getCastingData().ephemeralKeys().containsKey(key);
  }

  @Override
  public Optional<BallotRow> findBallot(int rollIndex) {
    int row = ciphertexts.findRow(rollIndex);
    if (row == CurrentCiphertexts.NO_ROW) {
      return Optional.empty();
    }
    BallotMetadata metadata = getCastingData().metadata();
    return Optional.of(
        new BallotRow(
            metadata.readBallot(row),
            ciphertexts.readCiphertext(row),
            metadata.readRefillTimeMs(row)));
  }

  @Override
  public void putBallot(int rollIndex, BallotRow ballot) {
    CastingData data = getCastingData();
    int row = hasBallot(rollIndex) ? ciphertexts.findRow(rollIndex) : ciphertexts.addRow(rollIndex);
    data.metadata()
        .writeRow(
            row,
            ballot.ballot().ballotHash().toBytes(),
            0,
            ballot.ballot().logIndex(),
            ballot.refillTimeMs());
    data.ephemeralKeys().writeCiphertext(row, ballot.ciphertextBytes());
  }

  @Override
  public void copyPoints(int[] rollIndexes, int pointIndex, byte[] target, int targetOffset) {
    ciphertexts.copyPoints(rollIndexes, pointIndex, target, targetOffset);
  }

  /**
   * Stores a summarized ballot without allocating, if that changes nothing but its own row: it is
   * the first ballot of the roll's own key. Otherwise returns false.
   */
  public boolean tryRestoreFirstBallot(EntrySummary summary, long logIndex) {
    int rollIndex = BallotSummary.readRollIndex(summary);
    CastingData data = getCastingData();
    if (hasBallot(rollIndex) || data.changedKeys().containsKey(rollIndex)) {
      return false;
    }
    int row = ciphertexts.addRow(rollIndex);
    ciphertexts.writeCiphertext(row, summary.array(), BallotSummary.getCiphertextOffset(summary));
    data.metadata().writeRow(row, summary.array(), summary.hashOffset(), logIndex, 0);
    return true;
  }

  /** Does the work that restored ballots have left for the next {@link #hasEphemeralKey}. */
  public void indexEphemeralKeys() {
    getCastingData().ephemeralKeys().linkNewRows();
  }

  /** Keeps only what {@link #hasBallot} and {@link #copyPoints} need. */
  public void releaseCastingData() {
    castingData = null;
  }

  /**
   * Reads the cache lines of these credentials in one loop, in which their misses overlap. The
   * rules would wait for each in turn, which took nearly half the time of a replay.
   */
  public void preloadRows(int[] rollIndexes, boolean includesKeys) {
    Roll roll = getCastingData().roll();
    int rollSize = roll.getSize();
    int sum = 0;
    for (int rollIndex : rollIndexes) {
      if (rollIndex < rollSize) {
        sum += ciphertexts.findRow(rollIndex);
        if (includesKeys) {
          sum += roll.getKeyByte(rollIndex, 0) + roll.getKeyByte(rollIndex, Point.BYTE_COUNT - 1);
        }
      }
    }
    BallotMetadata metadata = getCastingData().metadata();
    for (int rollIndex : rollIndexes) {
      if (rollIndex < rollSize && hasBallot(rollIndex)) {
        int row = ciphertexts.findRow(rollIndex);
        sum += ciphertexts.preloadRow(row) + metadata.preloadRow(row);
      }
    }
    preloadedSum = sum;
  }

  private CastingData getCastingData() {
    if (castingData == null) {
      throw new IllegalStateException("the credentials were released after the close");
    }
    return castingData;
  }
}
