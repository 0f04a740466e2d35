package org.mixvote.replica.duty;

import java.util.concurrent.CompletableFuture;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.mixer.HeartbeatSender;
import org.mixvote.trustee.node.HeartbeatChannel;
import org.mixvote.trustee.relay.TrusteeRequests;

/** Receives the mixers' heartbeats on a replica's node listener, and reports their ages. */
public final class HeartbeatRoute {
  /** Leaves room for a key that runs twice. */
  private static final int REQUEST_COUNT_PER_TRUSTEE = 2 * HeartbeatChannel.CONNECTION_COUNT;

  private HeartbeatRoute() {}

  /** Creates the extensions of a replica that is starting. */
  static MixerExtensions createExtensions(Manifest manifest) {
    MixerExtensions extensions = new MixerExtensions(manifest, OverdueDuty::readClockMs);
    // This replica may have missed any mixer's heartbeat while it was down.
    manifest.getCommittee(Role.MIXER).getMembers().forEach(extensions::recordHeartbeat);
    return extensions;
  }

  /** Adds the routes that update and report {@code extensions} to {@code router}. */
  public static void addRoute(Router router, Manifest manifest, MixerExtensions extensions) {
    router.addPost(
        HeartbeatSender.PATH,
        0,
        createRequestLimit("heartbeat", manifest),
        request -> {
          extensions.recordHeartbeat(TrusteeRequests.identifySender(manifest, request));
          return CompletableFuture.completedFuture(Response.ofNoContent());
        });
    router.addGet(
        HeartbeatPoller.PATH,
        createRequestLimit("heartbeat_ages", manifest),
        _ ->
            CompletableFuture.completedFuture(
                Response.ofBytes(HeartbeatPoller.encodeAges(extensions.computeHeartbeatAgesMs()))));
  }

  private static RequestLimit createRequestLimit(String name, Manifest manifest) {
    return new RequestLimit(
        name, manifest.getTrustees().size() * REQUEST_COUNT_PER_TRUSTEE, REQUEST_COUNT_PER_TRUSTEE);
  }
}
