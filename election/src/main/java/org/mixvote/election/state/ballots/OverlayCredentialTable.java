package org.mixvote.election.state.ballots;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.mixvote.math.Point;

/** Keeps its own writes and reads everything else from a base table, which it never changes. */
final class OverlayCredentialTable implements CredentialTable {
  private final CredentialTable base;
  private final Map<Integer, KeyRow> keys = new HashMap<>();
  private final Map<Integer, BallotRow> ballots = new HashMap<>();
  private final Set<byte[]> ephemeralKeys = new TreeSet<>(Arrays::compare);

  OverlayCredentialTable(CredentialTable base) {
    this.base = base;
  }

  @Override
  public KeyRow getKey(int rollIndex) {
    KeyRow row = keys.get(rollIndex);
    return row != null ? row : base.getKey(rollIndex);
  }

  @Override
  public Optional<KeyRow> findChangedKey(int rollIndex) {
    return Optional.ofNullable(keys.get(rollIndex)).or(() -> base.findChangedKey(rollIndex));
  }

  @Override
  public void putKey(int rollIndex, KeyRow row) {
    keys.put(rollIndex, row);
  }

  @Override
  public boolean hasBallot(int rollIndex) {
    return base.hasBallot(rollIndex) || ballots.containsKey(rollIndex);
  }

  @Override
  public boolean hasEphemeralKey(byte[] key) {
    return ephemeralKeys.contains(key) || base.hasEphemeralKey(key);
  }

  @Override
  public Optional<BallotRow> findBallot(int rollIndex) {
    BallotRow row = ballots.get(rollIndex);
    return row != null ? Optional.of(row) : base.findBallot(rollIndex);
  }

  @Override
  public void putBallot(int rollIndex, BallotRow row) {
    ballots.put(rollIndex, row);
    ephemeralKeys.add(row.getEphemeralKeyBytes());
  }

  @Override
  public void copyPoints(int[] rollIndexes, int pointIndex, byte[] target, int targetOffset) {
    // A tick starts its block, so no ballot precedes a scheduled close in one speculation.
    if (ballots.isEmpty()) {
      base.copyPoints(rollIndexes, pointIndex, target, targetOffset);
      return;
    }
    for (int index = 0; index < rollIndexes.length; index++) {
      System.arraycopy(
          findBallot(rollIndexes[index]).orElseThrow().ciphertextBytes(),
          pointIndex * Point.BYTE_COUNT,
          target,
          targetOffset + index * Point.BYTE_COUNT,
          Point.BYTE_COUNT);
    }
  }
}
