package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

class CheckpointConflictTest extends TrusteeFixture {
  private static final TrusteeId MIXER = MIXERS.getFirst();

  @Test
  void restartOnAForkedLogStopsBeforeAnyDutyAndKeepsTheEvidence() throws Exception {
    startTrustee(MIXER);
    awaitNextViews();
    stopTrustee(MIXER);
    getInterceptor(MIXER).messages.clear();
    board = createFork();

    startTrustee(MIXER);

    assertThat(awaitAlarm(MIXER)).isEqualTo("log.fork");
    assertThat(getInterceptor(MIXER).messages).isEmpty();
    for (String name : List.of("first", "second")) {
      byte[] note = Files.readAllBytes(getDirectory(MIXER).resolve("fork-evidence", name));
      CertifiedCheckpoint.parseNote(MANIFEST.getLogIdentity(), note)
          .verify(MANIFEST.getLogIdentity());
    }
    stopTrustee(MIXER);
    Files.delete(getDirectory(MIXER).resolve("checkpoint"));
    startTrustee(MIXER);
    assertThat(trustees.get(MIXER).getTermination()).isCompletedExceptionally();
    assertThat(awaitAlarm(MIXER)).isEqualTo("log.fork");
    assertThat(getInterceptor(MIXER).messages).isEmpty();
  }

  @Test
  void peerStopsATrusteeOnlyWithACertifiedCheckpointOfAnotherLog() throws Exception {
    LogIdentity identity = MANIFEST.getLogIdentity();
    CertifiedCheckpoint forked = createFork().signCheckpoint();
    CertifiedCheckpoint uncertified =
        new CertifiedCheckpoint(forked.checkpoint(), forked.signatures().subList(0, 2));
    List<byte[]> notes =
        List.of(
            board.signCheckpoint().toNote(identity),
            new byte[] {1},
            uncertified.toNote(identity),
            forked.toNote(identity));
    startTrustee(MIXER);
    awaitNextViews();

    AtomicInteger fetchCount = new AtomicInteger();
    trustees
        .get(MIXER)
        .startCheckpointComparison(
            _ -> notes.get(fetchCount.getAndIncrement()), Duration.ofMillis(1));

    assertThat(awaitAlarm(MIXER)).isEqualTo("log.fork");
    assertThat(fetchCount).hasValue(notes.size());
  }

  @Test
  void snapshotIsWithheldUntilACheckpointCoversIt() throws Exception {
    CertifiedViews views = new CertifiedViews();
    views.recordSnapshot(board.getSnapshot());
    views.recordCheckpoint(board.signCheckpoint());
    board.updateLog(driver -> driver.advanceUptime(1));
    views.recordSnapshot(board.getSnapshot());
    assertThat(views.awaitView(0).snapshot().logSize()).isEqualTo(1);

    views.recordCheckpoint(board.signCheckpoint());
    assertThat(views.awaitView(0).snapshot().logSize()).isEqualTo(2);
  }

  private static InMemoryBoard createFork() {
    InMemoryBoard fork = new InMemoryBoard(ELECTION);
    fork.updateLog(driver -> driver.advanceUptime(777));
    return fork;
  }
}
