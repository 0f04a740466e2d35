package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.client.audit.SampleElection.ELECTION;
import static org.mixvote.client.audit.SampleElection.TALLY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.client.board.BoardSource;
import org.mixvote.tlog.BoardPaths;

/** {@code audit --follow} finds the outcome in a poll that one of two copies does not answer. */
@Timeout(300)
class SlowSourceTest {
  private final SampleElection run = new SampleElection(ELECTION);
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private volatile boolean hasFinishedFirstPoll;

  @TempDir private Path directory;
  private Path unfinishedArchive;
  private Path finishedArchive;

  @BeforeEach
  void writeArchives() {
    unfinishedArchive = directory.resolve("unfinished");
    finishedArchive = directory.resolve("finished");
    run.writeArchive(unfinishedArchive);
    run.finishElection(TALLY);
    run.writeArchive(finishedArchive);
  }

  @AfterEach
  void releaseBlockedRequest() {
    testEnd.complete(true);
  }

  @Test
  void forkOfTheSlowCopyIsReported() throws IOException {
    SampleElection fork = new SampleElection(ELECTION);
    fork.driver.advanceUptime(1);
    Path forkArchive = directory.resolve("fork");
    fork.writeArchive(forkArchive);

    assertThat(followElection(forkArchive).getFailure())
        .hasValueSatisfying(failure -> assertThat(failure).startsWith("log.fork"));
  }

  @Test
  void slowCopyWithoutACheckpointDoesNotPreventTheVerdict() throws IOException {
    AuditReport report = followElection(directory.resolve("missing"));

    assertThat(report.election().orElseThrow().transcript().tally()).contains(TALLY);
  }

  /** After the first poll, the slow copy has the content of {@code slowArchive}. */
  private AuditReport followElection(Path slowArchive) throws IOException {
    AuditListener listener =
        new AuditListener() {
          @Override
          public void reportProgress(String checkName, long completedCount, long totalCount) {}

          @Override
          public void reportWaiting(String reason) {
            hasFinishedFirstPoll = true;
          }
        };
    List<BoardCopy> copies =
        List.of(new ChangingCopy(finishedArchive, 0), new ChangingCopy(slowArchive, 1));
    return Audit.auditBoard(
        BoardSource.fromCopies(copies),
        run.getElectionId(),
        new AuditOptions(Optional.of(Duration.ofMillis(1)), Optional.empty()),
        listener);
  }

  /** Serves {@link #unfinishedArchive} during the first poll, and then {@code laterArchive}. */
  private final class ChangingCopy implements BoardCopy {
    private final BoardCopy laterCopy;
    private final AtomicInteger remainingBlockedCount;

    /** {@code blockedCount} requests for the later checkpoint block until the test ends. */
    ChangingCopy(Path laterArchive, int blockedCount) {
      laterCopy = new DirectoryCopy(laterArchive);
      remainingBlockedCount = new AtomicInteger(blockedCount);
    }

    @Override
    public String getLocation(String path) {
      return laterCopy.getLocation(path);
    }

    @Override
    public byte[] readBytes(String path, int maximumByteCount) throws IOException {
      if (!hasFinishedFirstPoll) {
        return new DirectoryCopy(unfinishedArchive).readBytes(path, maximumByteCount);
      }
      if (path.equals(BoardPaths.CHECKPOINT) && remainingBlockedCount.getAndDecrement() > 0) {
        testEnd.join();
      }
      return laterCopy.readBytes(path, maximumByteCount);
    }
  }
}
