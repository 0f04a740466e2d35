package org.mixvote.trustee.mixer;

import io.vertx.core.Vertx;
import java.util.function.BooleanSupplier;
import org.mixvote.trustee.node.HeartbeatChannel;

/**
 * Tells every replica that this mixer runs, so that they wait for its shuffle. It needs no view of
 * the log, so a replay does not delay it.
 */
public final class HeartbeatSender {
  public static final String PATH = "/v1/heartbeat";

  private HeartbeatSender() {}

  /** Starts to send a heartbeat in each interval in which {@code isEnabled} holds. */
  static HeartbeatChannel startSending(
      Vertx vertx, MixerConfiguration configuration, BooleanSupplier isEnabled) {
    return new HeartbeatChannel(
        vertx,
        configuration.manifest(),
        configuration.addresses(),
        configuration.key(),
        isEnabled,
        (_, endpoint) -> {
          // A failure is ignored, because the next heartbeat is the retry.
          var _ = endpoint.post(PATH, new byte[0], 0, HeartbeatChannel.REQUEST_TIMEOUT);
        });
  }
}
