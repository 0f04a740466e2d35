package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.tile.Tile;
import org.mixvote.transport.VertxFactory;

/** {@code archive --follow} copies {@link #origin} into {@link #mirror}. */
@Timeout(300)
class ArchiveFollowerTest {
  private static final TestElection ELECTION =
      SampleElection.createElection(
          builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));

  @FunctionalInterface
  private interface Event {
    void runEvent() throws IOException;
  }

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final SampleElection run = new SampleElection(ELECTION);
  private final List<String> warnings = new ArrayList<>();
  private Event progressEvent = () -> {};

  @TempDir private Path directory;
  private StaticMirror origin;
  private StaticMirror mirror;

  @BeforeEach
  void startServers() throws IOException {
    origin = new StaticMirror(directory.resolve("origin"));
    mirror = new StaticMirror(directory.resolve("mirror"));
    run.writeArchive(origin.directory);
  }

  @AfterEach
  void stopServers() {
    vertx.close().await();
    origin.close();
    mirror.close();
  }

  @Test
  void mirrorIsCompleteAtEveryMomentAndDownloadsEachFileOnce() throws IOException {
    List<String> failures = new ArrayList<>();
    followOrigin(
        () -> {
          progressEvent =
              () -> auditSource(openSource(mirror)).getFailure().ifPresent(failures::add);
          publishAfter(() -> run.runHonestStep(ofMixer(0)));
        },
        () -> publishAfter(() -> appendTicks(Tile.FULL_WIDTH + 5)),
        () -> {},
        () -> publishAfter(() -> run.finishElection(TALLY)));

    assertThat(failures).isNotEmpty().allMatch(failure -> failure.startsWith("audit.unfinished"));
    assertThat(warnings).isEmpty();
    assertThat(origin.requestedPaths.stream().filter(path -> path.startsWith("blob/")))
        .contains(getOutputPath(0))
        .doesNotHaveDuplicates();
    assertThat(mirror.directory.resolve("tile/entries/000.p")).doesNotExist();
    assertMirrorIsVerified();
  }

  @Test
  void followingAuditConfirmsTheResultFromTheMirror() throws Exception {
    CompletableFuture<Future<AuditReport>> audit = new CompletableFuture<>();
    AuditOptions options = new AuditOptions(Optional.of(Duration.ofMillis(10)), Optional.empty());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      followOrigin(
          () ->
              audit.complete(
                  executor.submit(
                      () ->
                          Audit.auditBoard(
                              openSource(mirror), run.getElectionId(), options, (_, _, _) -> {}))),
          () -> publishAfter(() -> run.runHonestStep(ofMixer(0))),
          () -> publishAfter(() -> appendTicks(Tile.FULL_WIDTH + 5)),
          () -> publishAfter(() -> run.finishElection(TALLY)));

      assertThat(audit.get().get().election().orElseThrow().transcript().tally()).contains(TALLY);
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void alteredChunkDelaysTheCheckpointUntilASourceHasItIntact() throws IOException {
    String firstCheckpoint = readCheckpoint(origin);
    followOrigin(
        () -> {
          publishAfter(() -> run.finishElection(TALLY));
          alterFile(origin.directory.resolve(getOutputPath(1)));
        },
        () -> {
          assertThat(mirror.directory.resolve(getOutputPath(1))).doesNotExist();
          assertThat(readCheckpoint(mirror)).isEqualTo(firstCheckpoint);
          run.writeArchive(origin.directory);
        });

    assertThat(warnings).singleElement().asString().contains(getOutputPath(1), "does not match");
    assertMirrorIsVerified();
  }

  @Test
  void interruptedFollowerResumes() throws IOException {
    assertThatThrownBy(
            () ->
                followOrigin(
                    () -> {
                      publishAfter(() -> run.finishElection(TALLY));
                      progressEvent =
                          () -> {
                            if (Files.exists(mirror.directory.resolve(getOutputPath(1)))) {
                              throw new IllegalStateException("injected crash");
                            }
                          };
                    }))
        .hasMessage("injected crash");
    progressEvent = () -> {};
    Files.createFile(mirror.directory.resolve("download.tmp"));
    // A power loss can truncate a file that no checkpoint names yet.
    Files.write(mirror.directory.resolve(getOutputPath(1)), new byte[0]);
    assertThat(auditSource(openSource(mirror)).getFailure().orElseThrow())
        .startsWith("audit.unfinished");

    followOrigin();

    assertMirrorIsVerified();
  }

  @Test
  @ExpectedToFail(
      value = "The manifest is read from a source before the first update, without a retry",
      withExceptions = IOException.class)
  void followerThatRestartsDuringAnOutageResumes() throws IOException {
    followOrigin();
    Path offlineDirectory = Files.move(origin.directory, directory.resolve("offline"));

    followOrigin(
        () -> {
          Files.move(offlineDirectory, origin.directory);
          publishAfter(() -> run.finishElection(TALLY));
        });

    assertMirrorIsVerified();
  }

  @Test
  void shorterLogIsAwaitedAndAForkEndsTheRun() throws IOException {
    publishAfter(run::finishCasting);
    SampleElection fork = new SampleElection(ELECTION);
    String checkpoint = readCheckpoint(origin);

    assertThatThrownBy(
            () ->
                followOrigin(
                    () -> fork.writeArchive(origin.directory),
                    () -> {
                      fork.finishCascade();
                      fork.writeArchive(origin.directory);
                    }))
        .isInstanceOf(ForkException.class);

    assertThat(warnings).singleElement().asString().contains("was certified earlier");
    assertThat(readCheckpoint(mirror)).isEqualTo(checkpoint);
  }

  @Test
  void forkAgainstTheCheckpointOfAFailedUpdateEndsTheRun() throws IOException {
    assertForkAfterFailedUpdate(() -> alterFile(origin.directory.resolve(getOutputPath(1))));
  }

  @Test
  void forkAgainstACheckpointWithoutTilesEndsTheRun() throws IOException {
    assertForkAfterFailedUpdate(this::deleteOriginTiles);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shorterForkEndsTheRun(boolean hasTiles) throws IOException {
    publishAfter(() -> appendTicks(Tile.FULL_WIDTH + 5));
    String checkpoint = readCheckpoint(origin);
    Event forkEvent =
        () -> {
          deleteOriginTiles();
          createFork().writeArchive(origin.directory);
          if (!hasTiles) {
            deleteOriginTiles();
          }
        };

    assertThatThrownBy(() -> followOrigin(forkEvent)).isInstanceOf(ForkException.class);
    assertThatThrownBy(this::followOrigin).as("restart").isInstanceOf(ForkException.class);

    assertThat(readCheckpoint(mirror)).isEqualTo(checkpoint);
  }

  @Test
  void fullBundleIsAuthenticatedWithoutItsHashTile() throws IOException {
    run.finishCasting();
    appendTicks(Tile.FULL_WIDTH + 5);
    publishAfter(() -> run.finishElection(TALLY));
    Tile tile = new Tile(0, 0, Tile.FULL_WIDTH);
    assertThat(auditSource(openSource(origin)).getFailure()).isEmpty();
    assertThat(origin.requestedPaths).doesNotContain(tile.getHashPath());

    alterFile(origin.directory.resolve(tile.getBundlePath()));

    assertThat(auditSource(openSource(origin)).getFailure().orElseThrow())
        .contains(tile.getBundlePath(), "do not match their certified root");
  }

  /** Both branches extend the mirror, and {@code damage} fails the update to the first. */
  private void assertForkAfterFailedUpdate(Event damage) throws IOException {
    String checkpoint = readCheckpoint(origin);
    SampleElection fork = createFork();

    assertThatThrownBy(
            () ->
                followOrigin(
                    () -> {
                      publishAfter(() -> run.finishElection(TALLY));
                      damage.runEvent();
                    },
                    () -> {
                      while (fork.driver.getLog().size() <= run.driver.getLog().size()) {
                        fork.driver.advanceUptime(1);
                      }
                      fork.writeArchive(origin.directory);
                    }))
        .isInstanceOf(ForkException.class);

    assertThat(warnings).singleElement().asString().startsWith("retrying the update");
    assertThat(readCheckpoint(mirror)).isEqualTo(checkpoint);
  }

  /** Returns a branch that differs from {@link #run} after their common initial log. */
  private static SampleElection createFork() {
    SampleElection fork = new SampleElection(ELECTION);
    fork.driver.advanceUptime(2);
    return fork;
  }

  private void deleteOriginTiles() throws IOException {
    Directories.deleteDirectory(origin.directory.resolve("tile"));
  }

  /** Runs one of {@code events} after each update. */
  private void followOrigin(Event... events) throws IOException {
    Iterator<Event> remainingEvents = List.of(events).iterator();
    ArchiveWriter.ProgressListener listener =
        new ArchiveWriter.ProgressListener() {
          @Override
          public void reportProgress(String stage, long completedCount, long totalCount) {
            runUnchecked(progressEvent);
          }

          @Override
          public void reportWarning(String warning) {
            warnings.add(warning);
          }
        };
    ArchiveWriter.followBoard(
        openSource(origin),
        run.getElectionId(),
        mirror.directory,
        listener,
        () -> {
          if (!remainingEvents.hasNext()) {
            return false;
          }
          runUnchecked(remainingEvents.next());
          return true;
        });
  }

  private void assertMirrorIsVerified() throws IOException {
    assertThat(auditSource(BoardSource.openDirectory(mirror.directory)).getFailure()).isEmpty();
  }

  private void appendTicks(int logSize) {
    while (run.driver.getLog().size() < logSize) {
      run.driver.advanceUptime(1);
    }
  }

  private void publishAfter(Runnable stage) {
    stage.run();
    run.writeArchive(origin.directory);
  }

  private BoardSource openSource(StaticMirror server) {
    return BoardSource.openUrls(vertx, List.of(server.getUrl()));
  }

  private AuditReport auditSource(BoardSource source) throws IOException {
    try (source) {
      return Audit.auditBoard(source, run.getElectionId(), (_, _, _) -> {});
    }
  }

  private String getOutputPath(int stepIndex) {
    return BoardPaths.getChunkPath(
        run.driver.getCascade().getShuffles().get(stepIndex).getMessage().getOutputHash(), 0);
  }

  /** Returns the note without its signatures. */
  private static String readCheckpoint(StaticMirror server) throws IOException {
    String note = Files.readString(server.directory.resolve(BoardPaths.CHECKPOINT));
    return note.substring(0, note.indexOf("\n\n"));
  }

  private static void alterFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
  }

  private static void runUnchecked(Event event) {
    try {
      event.runEvent();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
