package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.audit.SampleElection.ELECTION;
import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.voting.ManifestFetcher;
import org.mixvote.common.Directories;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.tile.Tile;
import org.mixvote.transport.VertxFactory;

/** Audits, follows and downloads boards that plain web servers publish. */
@Timeout(300)
class MirrorTest {
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final SampleElection run = new SampleElection(ELECTION);
  @TempDir private Path directory;
  private StaticMirror mirror;
  private Path download;

  @BeforeEach
  void startMirror() throws IOException {
    mirror = new StaticMirror(directory.resolve("mirror"));
    download = directory.resolve("download");
  }

  @AfterEach
  void stopMirror() {
    vertx.close().await();
    mirror.close();
  }

  @Test
  void readsEachFileFromAMirrorThatHasItIntact() throws IOException {
    try (StaticMirror stale = new StaticMirror(directory.resolve("stale"));
        StaticMirror empty = new StaticMirror(directory.resolve("empty"))) {
      run.runHonestStep(ofMixer(0));
      run.writeArchive(stale.directory);
      publishAfter(() -> run.finishElection(TALLY));
      Files.write(mirror.directory.resolve(getReplyPath(0)), new byte[8]);
      assertThat(auditSource(openSource(mirror)).getFailure().orElseThrow())
          .contains(mirror.getUrl() + getReplyPath(0) + ": the chunk does not match");
      assertThat(auditSource(openSource(stale)).getFailure().orElseThrow())
          .startsWith("audit.unfinished");
      assertTally(auditSource(openSource(empty, mirror, stale)));
    }
  }

  @Test
  void overlongResponseBreaksTheSizeRule() throws IOException {
    publishAfter(() -> run.finishElection(TALLY));
    Files.write(mirror.directory.resolve(getReplyPath(0)), new byte[1], StandardOpenOption.APPEND);
    assertThat(auditSource(openSource(mirror)).checks())
        .extracting(AuditCheck::brokenRule)
        .contains("file.size");
  }

  @Test
  void readsAMirrorThatCompressesWithoutNegotiation() throws IOException {
    publishAfter(run::finishCasting);
    int port =
        vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    request
                        .response()
                        .putHeader("content-encoding", "gzip")
                        .end(compressFile(mirror.directory.resolve(request.path().substring(1)))))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    ArchiveWriter.writeArchive(
        BoardSource.openUrls(vertx, List.of(URI.create("http://127.0.0.1:" + port))),
        run.getElectionId(),
        download);

    assertThat(download.resolve(BoardPaths.CHECKPOINT))
        .hasSameBinaryContentAs(mirror.directory.resolve(BoardPaths.CHECKPOINT));
  }

  @Test
  void verifiesAMirrorBehindAFirewallARedirectAndARateLimit() throws IOException {
    publishAfter(() -> run.finishElection(TALLY));
    Set<String> refusedPaths = ConcurrentHashMap.newKeySet();
    Map<String, Integer> statusByPath = Map.of(BoardPaths.CHECKPOINT, 429, getReplyPath(0), 502);
    URI url =
        startServer(
            request -> {
              String path = request.path().substring(1);
              HttpServerResponse response = request.response();
              if (request.getHeader("user-agent") == null) {
                response.setStatusCode(403);
              } else if (statusByPath.containsKey(path) && refusedPaths.add(path)) {
                response.setStatusCode(statusByPath.get(path)).putHeader("retry-after", "2");
              } else if (path.contains(".p/") && refusedPaths.add("partial tile")) {
                response.setStatusCode(429);
              } else {
                response.setStatusCode(307).putHeader("location", mirror.getUrl() + path);
              }
              response.end();
            });

    assertTally(auditSource(BoardSource.openUrls(vertx, List.of(url))));
    assertThat(refusedPaths).hasSize(3);
    assertThat(mirror.requestedPaths)
        .allSatisfy(path -> assertThat(mirror.directory.resolve(path)).exists());
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 403, 404})
  void revalidatesACachedErrorOrTruncatedBody(int cachedStatus) throws IOException {
    publishAfter(() -> run.finishElection(TALLY));
    URI url =
        startServer(
            request -> {
              if ("no-cache".equals(request.getHeader("cache-control"))) {
                request
                    .response()
                    .setStatusCode(307)
                    .putHeader("location", mirror.getUrl() + request.path().substring(1))
                    .end();
              } else {
                request.response().setStatusCode(cachedStatus).end("{");
              }
            });

    assertTally(auditSource(BoardSource.openUrls(vertx, List.of(url))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n<!doctype html>", "", "{\"roll\":{}"})
  void firewallPageOrTruncatedBodyIsNoManifestOfAnotherElection(String body) throws IOException {
    URI url = startServer(request -> request.response().end(body));
    assertThatThrownBy(
            ManifestFetcher.fetchManifest(
                    vertx, List.of(url), run.getElectionId(), Duration.ofSeconds(1))
                ::join)
        .hasCauseExactlyInstanceOf(IOException.class);

    assertThat(auditSource(BoardSource.openUrls(vertx, List.of(url))).checks())
        .map(AuditCheck::brokenRule)
        .containsExactly("file.unavailable");
  }

  @Test
  void downloadSyncsEveryFileAndDirectoryBeforeItsCheckpoint() throws IOException {
    publishAfter(run::finishCasting);
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      downloadArchive();
      recording.dump(recordingFile);
    }

    String checkpointPath = download.resolve(BoardPaths.CHECKPOINT).toString();
    List<String> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> event.getString("path"))
            .takeWhile(path -> !path.startsWith(checkpointPath))
            .toList();
    try (Stream<Path> paths = Files.walk(download)) {
      assertThat(paths.map(Path::toString).filter(path -> !syncedPaths.contains(path)))
          .containsExactly(checkpointPath);
    }
    assertThat(syncedPaths).contains(directory.toString());
  }

  @Test
  void followerVerifiesEachProofOnceAndBeforeTheResult() throws IOException {
    Path checkpoint = mirror.directory.resolve(BoardPaths.CHECKPOINT);
    List<String> reasons = new ArrayList<>();
    List<String> earlyPaths = new ArrayList<>();
    AuditReport report =
        followElection(
            reasons,
            () -> publishAfter(run::finishCasting),
            () -> publishAfter(() -> run.trustees.acquireLease(ofMixer(0))),
            () -> assertThat(checkpoint.toFile().delete()).isTrue(),
            () ->
                publishAfter(
                    () ->
                        run.trustees.decideShuffle(
                            run.trustees.createShuffle(UnaryOperator.identity()), true)),
            () -> publishAfter(run::finishCascade),
            () -> {
              earlyPaths.addAll(mirror.requestedPaths);
              publishAfter(() -> run.finishElection(TALLY));
            });
    assertTally(report);
    assertThat(report.checks())
        .map(AuditCheck::name)
        .containsExactly(
            "manifest", "roll", "checkpoint", "log", "proofs", "outcome", "result", "blobs");
    assertThat(reasons.get(3)).startsWith("retrying the check checkpoint").contains("404");
    List<String> proofPaths =
        Stream.concat(
                IntStream.range(0, 4).mapToObj(this::getReplyPath),
                run.driver.getSnapshot().commitments().values().stream()
                    .map(review -> getChunkPath(review.getMessage().proofRecords())))
            .toList();
    assertThat(earlyPaths).containsAll(proofPaths);
    assertThat(mirror.requestedPaths).containsOnlyOnceElementsOf(proofPaths);
  }

  @Test
  void followerStopsAtAFalseShuffleOfACommitmentThatItHasVerified() throws IOException {
    AuditReport report =
        followElection(
            new ArrayList<>(),
            () -> publishAfter(run::finishCasting),
            () -> publishAfter(() -> run.trustees.acquireLease(ofMixer(0))),
            () ->
                publishAfter(
                    () ->
                        run.trustees.decideShuffle(
                            run.trustees.createShuffle(ProvingTrustees::dropFirstBallot), true)));
    assertThat(report.getFailure().orElseThrow())
        .contains("the board accepted the shuffle of mixer 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void followerStopsAtAShorterOrLongerFork(int tickCount) throws IOException {
    SampleElection fork = new SampleElection(ELECTION);
    IntStream.range(0, tickCount).forEach(_ -> fork.driver.advanceUptime(1));
    AuditReport report =
        followElection(
            new ArrayList<>(),
            () -> publishAfter(run::finishCasting),
            () -> fork.writeArchive(mirror.directory));
    assertThat(report.getFailure().orElseThrow()).startsWith("log.fork");
  }

  @Test
  void resumedAuditDownloadsOnlyUnverifiedProofs() throws IOException {
    AuditOptions options =
        new AuditOptions(Optional.empty(), Optional.of(directory.resolve("state.json")));
    publishAfter(() -> run.runHonestStep(ofMixer(0)));
    assertThat(auditSource(openSource(mirror), options).isVerified()).isFalse();
    publishAfter(() -> run.finishElection(TALLY));
    mirror.requestedPaths.clear();
    assertTally(auditSource(openSource(mirror), options));
    assertThat(mirror.requestedPaths).contains(getReplyPath(1)).doesNotContain(getReplyPath(0));
  }

  @Test
  void resumedFollowerWaitsForAShorterLogOnlyUntilItsOutcome() throws IOException {
    Path stateFile = directory.resolve("state.json");
    Path unfinished = directory.resolve("unfinished");
    Path finished = directory.resolve("finished");
    run.finishCasting();
    run.writeArchive(unfinished);
    run.finishElection(TALLY);
    run.writeArchive(finished);
    run.driver.advanceUptime(1);
    run.writeArchive(download);
    assertTally(
        auditSource(
            BoardSource.openDirectory(download),
            new AuditOptions(Optional.empty(), Optional.of(stateFile))));
    byte[] state = Files.readAllBytes(stateFile);

    publishArchive(unfinished);
    assertThat(
            followMirror(Optional.of(stateFile), new ArrayList<>(), () -> publishArchive(finished))
                .getFailure()
                .orElseThrow())
        .startsWith("audit.state")
        .contains("was certified earlier");
    assertThat(stateFile).hasBinaryContent(state);

    publishArchive(unfinished);
    assertTally(
        followMirror(Optional.of(stateFile), new ArrayList<>(), () -> publishArchive(download)));
  }

  @Test
  void downloadResumesRepairsAndGrows() throws IOException {
    publishAfter(run::finishCascade);
    Files.delete(mirror.directory.resolve(getReplyPath(2)));
    assertThatThrownBy(this::downloadArchive).hasMessageContaining(getReplyPath(2));
    assertThat(download.resolve(BoardPaths.CHECKPOINT)).doesNotExist();
    Files.write(download.resolve(getReplyPath(1)), new byte[8]);
    run.writeArchive(mirror.directory);
    mirror.requestedPaths.clear();
    downloadArchive();
    publishAfter(() -> run.finishElection(TALLY));
    downloadArchive();
    assertThat(mirror.requestedPaths)
        .doesNotContain(getReplyPath(0))
        .containsOnlyOnce(getReplyPath(1), getReplyPath(2));
    assertTally(auditSource(BoardSource.openDirectory(download)));
  }

  @Test
  void downloadResumesAfterAnInterruptedRenameOnADedicatedVolume() throws IOException {
    publishAfter(run.driver::closePolls);
    Files.createFile(Files.createDirectories(download.resolve("lost+found")).resolve("#12"));
    Files.createFile(download.resolve("manifest.json.3fa9.tmp"));
    downloadArchive();
    Files.move(download.resolve("checkpoint"), download.resolve("checkpoint.9c01d2.tmp"));
    downloadArchive();
    assertThat(auditSource(BoardSource.openDirectory(download)).getFailure()).isEmpty();
  }

  @Test
  void followerRetriesOnlyTheChunkThatIsUnavailable() throws IOException {
    run.finishElection(TALLY);
    run.archiveEdit = board -> Files.delete(board.resolve(getReplyPath(3)));
    AuditReport report =
        followElection(
            new ArrayList<>(), () -> {}, () -> publishAfter(() -> run.archiveEdit = _ -> {}));
    assertTally(report);
    assertThat(mirror.requestedPaths)
        .containsOnlyOnce(getReplyPath(0), getReplyPath(1), getReplyPath(2));
  }

  @Test
  void namesTheRuleOfAFileThatAMirrorLacks() throws IOException {
    assertThat(auditSource(openSource(mirror)).checks().getLast().brokenRule())
        .isEqualTo("file.missing");
  }

  @Test
  void downloadOverwritesNoOtherLogAndNoOtherFiles() throws IOException {
    publishAfter(run::finishCasting);
    Path notes = Files.createFile(Files.createDirectory(download).resolve("notes.txt"));
    assertThatThrownBy(this::downloadArchive).hasMessageContaining("is not empty");
    Files.delete(notes);
    downloadArchive();
    byte[] checkpoint = Files.readAllBytes(download.resolve(BoardPaths.CHECKPOINT));
    SampleElection fork = new SampleElection(ELECTION);
    fork.writeArchive(mirror.directory);
    assertThatThrownBy(this::downloadArchive).hasMessageContaining("was certified earlier");
    fork.finishCasting();
    fork.writeArchive(mirror.directory);
    assertThatThrownBy(this::downloadArchive).isInstanceOf(ForkException.class);
    assertThat(download.resolve(BoardPaths.CHECKPOINT)).hasBinaryContent(checkpoint);
  }

  @Test
  void downloadKeepsAndRepairsPartialTilesUntilTheFullTileExists() throws IOException {
    Tile first = downloadAtLogSize(Tile.FULL_WIDTH + 10);
    Tile second = downloadAtLogSize(Tile.FULL_WIDTH + 20);
    List<String> paths =
        List.of(
            first.getHashPath(),
            first.getBundlePath(),
            second.getHashPath(),
            second.getBundlePath());
    Files.write(download.resolve(first.getBundlePath()), new byte[8]);

    downloadAtLogSize(Tile.FULL_WIDTH + 30);
    for (String path : paths) {
      assertThat(download.resolve(path)).hasSameBinaryContentAs(mirror.directory.resolve(path));
    }

    // An interrupted download can leave a tile of a checkpoint that it never wrote.
    Path unpublished = Files.createFile(download.resolve("tile/1/000.p/3"));
    downloadAtLogSize(2 * Tile.FULL_WIDTH + 1);
    assertThat(paths).allSatisfy(path -> assertThat(download.resolve(path)).doesNotExist());
    assertThat(unpublished).doesNotExist();
    assertThat(download.resolve("tile/1/000.p/1")).exists();
  }

  @Test
  void mirrorMayServeACosignedCheckpointButAnArchiveStaysCanonical() throws IOException {
    publishAfter(() -> run.finishElection(TALLY));
    Path checkpoint = mirror.directory.resolve(BoardPaths.CHECKPOINT);
    String note = Files.readString(checkpoint);
    Files.writeString(checkpoint, note + "— witness.example AAAAAAA=\n");

    downloadArchive();

    assertThat(Files.readString(download.resolve(BoardPaths.CHECKPOINT))).isEqualTo(note);
    assertTally(auditSource(openSource(mirror)));
    assertThat(auditSource(BoardSource.openDirectory(mirror.directory)).getFailure().orElseThrow())
        .contains(checkpoint + ": the file is not the canonical note");
  }

  private URI startServer(Handler<HttpServerRequest> handler) {
    return URI.create(
        "http://127.0.0.1:"
            + vertx
                .createHttpServer()
                .requestHandler(handler)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort());
  }

  /** Returns the last tile of level 0. */
  private Tile downloadAtLogSize(int logSize) throws IOException {
    while (run.driver.getLog().size() < logSize) {
      run.driver.advanceUptime(1);
    }
    run.writeArchive(mirror.directory);
    downloadArchive();
    return Tile.of(0, logSize / Tile.FULL_WIDTH, logSize);
  }

  /** Runs the next of {@code events} whenever the follower waits; it must not outlast them. */
  private AuditReport followElection(List<String> reasons, Runnable... events) throws IOException {
    run.writeArchive(mirror.directory);
    return followMirror(Optional.empty(), reasons, events);
  }

  private AuditReport followMirror(
      Optional<Path> stateFile, List<String> reasons, Runnable... events) throws IOException {
    AuditListener listener =
        new AuditListener() {
          @Override
          public void reportProgress(String checkName, long completedCount, long totalCount) {
            assertThat(completedCount).isBetween(0L, totalCount);
          }

          @Override
          public void reportWaiting(String reason) {
            reasons.add(reason);
            assertThat(reasons).hasSizeLessThanOrEqualTo(events.length);
            events[reasons.size() - 1].run();
          }
        };
    return Audit.auditBoard(
        openSource(mirror),
        run.getElectionId(),
        new AuditOptions(Optional.of(Duration.ZERO), stateFile),
        listener);
  }

  private void publishArchive(Path archive) {
    try {
      Directories.deleteDirectory(mirror.directory);
      Directories.copyDirectory(archive, mirror.directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void publishAfter(Runnable stage) {
    stage.run();
    run.writeArchive(mirror.directory);
  }

  private void downloadArchive() throws IOException {
    ArchiveWriter.writeArchive(openSource(mirror), run.getElectionId(), download);
  }

  private BoardSource openSource(StaticMirror... mirrors) {
    return BoardSource.openUrls(vertx, Stream.of(mirrors).map(StaticMirror::getUrl).toList());
  }

  private AuditReport auditSource(BoardSource source) throws IOException {
    return auditSource(source, AuditOptions.SINGLE_PASS);
  }

  private AuditReport auditSource(BoardSource source, AuditOptions options) throws IOException {
    return Audit.auditBoard(source, run.getElectionId(), options, (_, _, _) -> {});
  }

  private String getReplyPath(int stepIndex) {
    return getChunkPath(run.driver.getCascade().getShuffles().get(stepIndex).getMessage().reply());
  }

  private static Buffer compressFile(Path file) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      Files.copy(file, output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Buffer.buffer(bytes.toByteArray());
  }

  private static String getChunkPath(StoredBlob blob) {
    return BoardPaths.getChunkPath(blob.reference().id(), 0);
  }

  private static void assertTally(AuditReport report) {
    assertThat(report.getFailure()).isEmpty();
    assertThat(report.election().orElseThrow().transcript().tally()).contains(TALLY);
  }
}
