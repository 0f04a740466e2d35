package org.mixvote.administration.participation;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.ballots.CredentialState;

/** Reads from an untrusted board which roll indexes have a ballot. */
public final class OnlineBallots {
  private static final int RANGE_SIZE = 1 << 16;

  private OnlineBallots() {}

  /**
   * Verifies the checkpoint and every entry, and requires that polls have closed: from then on, all
   * readers get the same set. The count need not have finished.
   *
   * @param progressListener takes the verified and the total number of entries
   */
  public static BitSet readRollIndexes(
      BoardReader source, Manifest manifest, BiConsumer<Long, Long> progressListener)
      throws IOException {
    TiledLog log = source.openLog(manifest.getLogIdentity());
    ElectionState state = new ElectionState(manifest, source.readRoll(manifest));
    log.scanEntries(
        0,
        entries -> {
          state.verifyAndApply(entries);
          progressListener.accept(state.getSnapshot().logSize(), log.getCheckpoint().getSize());
        });
    ElectionSnapshot snapshot = state.getSnapshot();
    if (!snapshot.schedule().hasClosed()) {
      throw new VerificationException(
          "participation.open",
          "polls have not closed: the log ends after %s entries, in the phase %s"
              .formatted(snapshot.logSize(), snapshot.getPhase()));
    }
    BitSet rollIndexes = new BitSet(manifest.getRollSize());
    for (int start = 0; start < manifest.getRollSize(); start += RANGE_SIZE) {
      List<CredentialState> credentials = state.readCredentials(start, RANGE_SIZE).credentials();
      for (int offset = 0; offset < credentials.size(); offset++) {
        rollIndexes.set(start + offset, credentials.get(offset).getCurrentBallot().isPresent());
      }
    }
    return rollIndexes;
  }
}
