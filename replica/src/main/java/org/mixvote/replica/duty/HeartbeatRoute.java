package org.mixvote.replica.duty;

import java.util.concurrent.CompletableFuture;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.mixer.HeartbeatSender;
import org.mixvote.trustee.relay.TrusteeRequests;

/** Receives the mixers' heartbeats on a replica's node listener. */
public final class HeartbeatRoute {
  /** Leaves room for a key that runs twice. */
  private static final int REQUEST_COUNT_PER_TRUSTEE = 2 * HeartbeatSender.CONNECTION_COUNT;

  private HeartbeatRoute() {}

  /** Adds the route to {@code router}, and returns the extensions that its heartbeats obtain. */
  public static MixerExtensions addRoute(Router router, Manifest manifest) {
    MixerExtensions extensions = new MixerExtensions(manifest, OverdueDuty::readClockMs);
    // This replica may have missed any mixer's heartbeat while it was down.
    manifest.getCommittee(Role.MIXER).getMembers().forEach(extensions::recordHeartbeat);
    router.addPost(
        HeartbeatSender.PATH,
        0,
        new RequestLimit(
            "heartbeat",
            manifest.getTrustees().size() * REQUEST_COUNT_PER_TRUSTEE,
            REQUEST_COUNT_PER_TRUSTEE),
        request -> {
          extensions.recordHeartbeat(TrusteeRequests.identifySender(manifest, request));
          return CompletableFuture.completedFuture(Response.ofNoContent());
        });
    return extensions;
  }
}
