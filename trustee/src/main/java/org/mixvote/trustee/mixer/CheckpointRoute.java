package org.mixvote.trustee.mixer;

import java.util.concurrent.CompletableFuture;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.Trustee;

/** Serves a mixer's newest checkpoint to the other trustees, who compare it with their logs. */
final class CheckpointRoute {
  private static final int REQUEST_COUNT_PER_TRUSTEE = 4;

  private CheckpointRoute() {}

  static void addRoute(Router router, Manifest manifest, Trustee trustee) {
    router.addGet(
        "/" + BoardPaths.CHECKPOINT,
        new RequestLimit(
            "checkpoint",
            manifest.getTrustees().size() * REQUEST_COUNT_PER_TRUSTEE,
            REQUEST_COUNT_PER_TRUSTEE),
        _ -> CompletableFuture.completedFuture(serveCheckpoint(manifest, trustee)));
  }

  private static Response serveCheckpoint(Manifest manifest, Trustee trustee) {
    return trustee
        .findNewestCheckpoint()
        .map(checkpoint -> Response.ofBytes(checkpoint.toNote(manifest.getLogIdentity())))
        .orElseThrow(
            () -> new HttpStatusException(503, "behind", "this mixer has no checkpoint yet"));
  }
}
