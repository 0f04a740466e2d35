package org.mixvote.benchmarks.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RollSignatures;
import org.mixvote.election.participant.Role;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.entry.Tick;

/**
 * Blocks of ballots that satisfy the state rules, but whose keys, ciphertexts and proofs are random
 * bytes. Voters come in a scattered order, and every eleventh ballot is a revote.
 */
final class SyntheticLog {
  static final int BLOCK_BALLOT_COUNT = 250;

  private static final int BALLOTS_PER_REVOTE = 11;

  /** A prime above every roll size, so that its multiples visit each roll index once. */
  private static final long STRIDE = 1_580_030_173;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Roll roll;
  private final ElectionDriver driver;
  private final byte[] template;
  private long ballotCount;
  private int voterCount;

  /** Opens the polls. The caller must apply each block to the driver's state before the next. */
  SyntheticLog(Roll roll) {
    this.roll = roll;
    driver = new ElectionDriver(createElection(roll), roll);
    driver.openPolls();
    template = driver.createBallot(0, 1).toEntry();
  }

  static Roll createRoll(int size) {
    return Roll.generate(
        size,
        (from, to) -> {
          byte[] keys = new byte[(to - from) * Point.BYTE_COUNT];
          new SplittableRandom(from).nextBytes(keys);
          return keys;
        });
  }

  static TestElection createElection(Roll roll) {
    TestElection base = new TestElection(1, 1, 10);
    return new TestElection(
        1,
        1,
        10,
        builder ->
            builder
                .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
                .setRoll(
                    roll.getReference(),
                    base.getKeys(Role.REGISTRAR).stream()
                        .map(
                            key ->
                                RollSignatures.sign(
                                    base.getManifest().getNonce(), roll.getReference(), key))
                        .toList()));
  }

  ElectionDriver getDriver() {
    return driver;
  }

  int getVoterCount() {
    return voterCount;
  }

  List<Entry> createBlock(int blockBallotCount) {
    List<Entry> entries = new ArrayList<>();
    entries.add(Entry.of(new Tick(driver.getSnapshot().clock().timeMs() + 25).toEntry()));
    List<Integer> revoters = new ArrayList<>();
    int earlierVoterCount = voterCount;
    while (entries.size() <= blockBallotCount) {
      int voter = random.nextInt(Math.max(1, earlierVoterCount));
      boolean isRevote =
          ++ballotCount % BALLOTS_PER_REVOTE == 0
              && earlierVoterCount > 0
              && !revoters.contains(voter);
      if (isRevote) {
        revoters.add(voter);
      }
      entries.add(
          createBallot(
              (int) ((isRevote ? voter : voterCount++) * STRIDE % roll.getSize()), isRevote));
    }
    return entries;
  }

  private Entry createBallot(int rollIndex, boolean isRevote) {
    byte[] entry = new byte[BallotEntry.BYTE_COUNT];
    random.nextBytes(entry);
    ByteBuffer.wrap(entry)
        .put(template, 0, BallotEntry.BYTE_COUNT - Ballot.BYTE_COUNT)
        .putInt(rollIndex)
        .put(roll.getKeyBytes(rollIndex))
        .put(
            isRevote
                ? readCurrentBallot(rollIndex).ballotHash().toBytes()
                : new byte[Hash.BYTE_COUNT]);
    return Entry.of(entry);
  }

  private LoggedBallot readCurrentBallot(int rollIndex) {
    return driver
        .getState()
        .readCredentials(rollIndex, 1)
        .credentials()
        .getFirst()
        .getCurrentBallot()
        .orElseThrow();
  }
}
