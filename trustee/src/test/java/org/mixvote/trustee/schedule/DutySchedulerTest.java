package org.mixvote.trustee.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.ViewFeed;

@Timeout(60)
class DutySchedulerTest {
  private static final TestElection ELECTION =
      new TestElection(
          4, 3, 12, builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final ViewFeed views = new ViewFeed();
  private final CompletableFuture<Throwable> alarm = new CompletableFuture<>();
  private final List<Long> retryDelays = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Long> handledSizes = new LinkedBlockingQueue<>();
  private final DutyScheduler scheduler =
      new DutyScheduler(TrusteeId.ofMixer(0), views, alarm::complete, retryDelays::add);

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void blockedDutyDelaysNoOtherAndResumesAtTheNewestSnapshot() throws InterruptedException {
    Semaphore permits = new Semaphore(0);
    BlockingQueue<Long> blockedSizes = new LinkedBlockingQueue<>();
    scheduler.startDuty(
        "blocked",
        WorkClass.OWN_STEP,
        snapshot -> {
          blockedSizes.add(snapshot.logSize());
          permits.acquire();
        });
    scheduler.startDuty(
        "free", WorkClass.PREPARATION, snapshot -> handledSizes.add(snapshot.logSize()));
    long logSize = publishTick();
    assertThat(List.of(blockedSizes.take(), handledSizes.take())).containsOnly(logSize);
    for (int tickIndex = 0; tickIndex < 3; tickIndex++) {
      logSize = publishTick();
      assertThat(handledSizes.take()).isEqualTo(logSize);
    }

    permits.release();

    assertThat(blockedSizes.take()).isEqualTo(logSize);
  }

  @Test
  void localFailureIsRetriedOnTheSameSnapshotWithACappedDelay() throws InterruptedException {
    scheduler.startDuty(
        "failing",
        WorkClass.AWAITED,
        snapshot -> {
          if (retryDelays.size() < 7) {
            throw new IOException("unavailable");
          }
          handledSizes.add(snapshot.logSize());
        });

    long logSize = publishTick();

    assertThat(handledSizes.take()).isEqualTo(logSize);
    assertThat(retryDelays).containsExactly(100L, 200L, 400L, 800L, 1600L, 3000L, 3000L);
    assertThat(scheduler.getFailureCount()).isEqualTo(7);
    assertThat(alarm).isNotDone();
  }

  @Test
  void verificationFailureRaisesTheAlarmAndInterruptsTheOtherDuties() throws InterruptedException {
    VerificationException failure = new VerificationException("test.check", "failed");
    Semaphore startedDuties = new Semaphore(0);
    scheduler.startDuty(
        "blocked",
        WorkClass.OWN_STEP,
        snapshot -> {
          startedDuties.release();
          try {
            new Semaphore(0).acquire();
          } finally {
            handledSizes.add(snapshot.logSize());
          }
        });
    scheduler.startDuty(
        "failing",
        WorkClass.VERIFICATION,
        _ -> {
          startedDuties.acquire();
          throw failure;
        });

    long logSize = publishTick();

    assertThat(alarm.join()).isSameAs(failure);
    assertThat(handledSizes.take()).isEqualTo(logSize);
    assertThat(scheduler.isStopped()).isTrue();
    assertThat(retryDelays).isEmpty();
  }

  private long publishTick() {
    driver.appendTick(
        driver.getLog().size()
            + ELECTION.getManifest().getOpeningTime().toInstant().toEpochMilli());
    long logSize = driver.getSnapshot().logSize();
    Checkpoint checkpoint = new Checkpoint(Hash.compute(), logSize, Hash.compute());
    views.publishView(
        new BoardView(driver.getSnapshot(), new CertifiedCheckpoint(checkpoint, List.of())));
    return logSize;
  }
}
