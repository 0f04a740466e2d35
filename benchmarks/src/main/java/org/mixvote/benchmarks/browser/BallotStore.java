package org.mixvote.benchmarks.browser;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.mixvote.election.entry.BallotEntry;

/**
 * One generator's prebuilt ballots in {@code ballots-INDEX.bin}, and what became of each in {@code
 * casts-INDEX.bin}. Both are mapped, so a killed generator loses no record. Thread-safe.
 */
final class BallotStore {
  /** The log index of a ballot that was sent, but has no receipt. */
  static final long UNACKNOWLEDGED = -1;

  /** The log index of a ballot that was never sent. It is stored as zero. */
  static final long UNSENT = -2;

  private final ByteBuffer ballots;

  /** A log index for each ballot, and then the number of ballots that phases have reserved. */
  private final ByteBuffer casts;

  BallotStore(Path directory, int generatorIndex) throws IOException {
    try (FileChannel ballotFile = FileChannel.open(getBallotFile(directory, generatorIndex));
        FileChannel castFile =
            FileChannel.open(
                directory.resolve("casts-" + generatorIndex + ".bin"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      ballots = ballotFile.map(MapMode.READ_ONLY, 0, ballotFile.size());
      long ballotCount = ballotFile.size() / BallotEntry.BYTE_COUNT;
      casts = castFile.map(MapMode.READ_WRITE, 0, (ballotCount + 1) * Long.BYTES);
    }
  }

  static Path getBallotFile(Path directory, int generatorIndex) {
    return directory.resolve("ballots-" + generatorIndex + ".bin");
  }

  int countBallots() {
    return ballots.capacity() / BallotEntry.BYTE_COUNT;
  }

  /** Returns the first index of {@code count} ballots that no earlier phase has reserved. */
  synchronized int reserveBallots(int count) {
    int cursorOffset = countBallots() * Long.BYTES;
    int firstIndex = casts.getInt(cursorOffset);
    if (count > countBallots() - firstIndex) {
      throw new IllegalArgumentException(
          "the phase needs %s ballots on this generator, but only %s are unused"
              .formatted(count, countBallots() - firstIndex));
    }
    casts.putInt(cursorOffset, firstIndex + count);
    return firstIndex;
  }

  byte[] getBallot(int ballotIndex) {
    byte[] ballot = new byte[BallotEntry.BYTE_COUNT];
    ballots.get(ballotIndex * ballot.length, ballot);
    return ballot;
  }

  long getLogIndex(int ballotIndex) {
    return casts.getLong(ballotIndex * Long.BYTES) + UNSENT;
  }

  void recordLogIndex(int ballotIndex, long logIndex) {
    casts.putLong(ballotIndex * Long.BYTES, logIndex - UNSENT);
  }

  int[] listAcknowledgedIndexes() {
    return IntStream.range(0, countBallots()).filter(index -> getLogIndex(index) >= 0).toArray();
  }
}
