package org.mixvote.replica.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogReader;
import org.mixvote.tlog.LogSegment;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.PrefixProof;
import org.mixvote.tlog.tile.Tile;
import org.mixvote.transport.http.CompressedDocument;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/** Serves the manifest and the certified part of the log. */
final class LogRoutes {
  private final Manifest manifest;
  private final LogReader log;
  private final BooleanSupplier readiness;
  private final CheckpointWaiters waiters = new CheckpointWaiters(this::findCurrentCheckpoint);

  LogRoutes(Manifest manifest, LogReader log, BooleanSupplier readiness) {
    this.manifest = manifest;
    this.log = log;
    this.readiness = readiness;
  }

  void addRoutes(Router router, ReadCapacity capacity) {
    CompressedDocument manifestDocument =
        new CompressedDocument(
            StaticResponses.requireRevalidation(Response.ofJson(manifest.toBytes())));
    capacity.addMetadataRoute(router, BoardPaths.MANIFEST, manifestDocument::selectResponse);
    capacity.addMetadataRoute(router, BoardPaths.CHECKPOINT, _ -> serveCheckpoint());
    capacity.addDownloadRoute(router, "tile/*path", this::serveTile);
    capacity.addDownloadRoute(router, BoardPaths.PREFIX_PROOF, this::servePrefixProof);
    router.addGet(
        "/" + BoardPaths.SEGMENT,
        capacity.segmentLimit(),
        request -> serveSegment(request, capacity.executor().getExecutor(request.getClientId())));
  }

  void recordCheckpoint(CertifiedCheckpoint checkpoint) {
    if (readiness.getAsBoolean()) {
      waiters.releaseWaiters(checkpoint);
    }
  }

  /** A replica that is not ready serves immutable data, but presents no checkpoint as current. */
  private Optional<CertifiedCheckpoint> findCurrentCheckpoint() {
    return readiness.getAsBoolean() ? log.getCertifiedCheckpoint() : Optional.empty();
  }

  private Response serveCheckpoint() {
    CertifiedCheckpoint checkpoint =
        findCurrentCheckpoint()
            .orElseThrow(
                () ->
                    new HttpStatusException(
                        503, "behind", "this replica has no current checkpoint"));
    return Response.ofText(new String(checkpoint.toNote(manifest.getLogIdentity()), UTF_8));
  }

  private Response serveTile(Request request) {
    String path = "tile/" + request.getPathParameter("path");
    if (!Tile.parsePath(path).isWithin(getCertifiedSize())) {
      throw StaticResponses.createNotFound(path);
    }
    return StaticResponses.requireRevalidation(Response.ofBytes(log.readTile(path)));
  }

  private Response servePrefixProof(Request request) {
    long size = request.getLongQueryParameter("size", 0);
    long logSize = request.getLongQueryParameter("log_size", 0);
    if (size > logSize) {
      throw new MalformedDataException("size %s exceeds log_size %s".formatted(size, logSize));
    }
    if (logSize > getCertifiedSize()) {
      throw new HttpStatusException(
          503, "behind", "this replica has not reached log_size " + logSize);
    }
    ByteWriter writer = new ByteWriter();
    PrefixProof.build(log, size, logSize).encode(writer);
    return Response.ofBytes(writer.toBytes());
  }

  private CompletableFuture<Response> serveSegment(Request request, Executor executor) {
    long startIndex = request.getLongQueryParameter("start", 0);
    return waiters
        .awaitCheckpoint(startIndex)
        .thenApplyAsync(
            checkpoint -> LogSegment.read(log, startIndex, checkpoint).toBytes(), executor)
        .thenApply(Response::ofBytes);
  }

  private long getCertifiedSize() {
    return log.getCertifiedCheckpoint().map(CertifiedCheckpoint::getSize).orElse(0L);
  }
}
