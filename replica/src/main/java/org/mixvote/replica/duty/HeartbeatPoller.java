package org.mixvote.replica.duty;

import io.vertx.core.Vertx;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.trustee.node.HeartbeatChannel;

/** Asks the other replicas how long ago they received each mixer's last heartbeat. */
final class HeartbeatPoller {
  static final String PATH = "/v1/heartbeat-ages";

  private HeartbeatPoller() {}

  /** Starts to pass the answers to {@code extensions}, while {@code isEnabled} holds. */
  static HeartbeatChannel startPolling(
      Vertx vertx,
      Manifest manifest,
      AddressSource addresses,
      KeyFile key,
      BooleanSupplier isEnabled,
      MixerExtensions extensions) {
    int mixerCount = manifest.getCommittee(Role.MIXER).getMembers().size();
    return new HeartbeatChannel(
        vertx,
        manifest,
        addresses,
        key,
        isEnabled,
        (peer, endpoint) -> {
          long requestTimeMs = OverdueDuty.readClockMs();
          // A failure or a malformed answer is ignored, because the next request is the retry.
          var _ =
              endpoint
                  .get(PATH, mixerCount * Long.BYTES, HeartbeatChannel.REQUEST_TIMEOUT)
                  .thenApply(response -> decodeAges(response.getBody(), mixerCount))
                  .thenAccept(agesMs -> extensions.recordPeerReport(peer, requestTimeMs, agesMs));
        });
  }

  static byte[] encodeAges(List<Long> agesMs) {
    ByteWriter writer = new ByteWriter();
    agesMs.forEach(writer::writeUint64);
    return writer.toBytes();
  }

  private static List<Long> decodeAges(byte[] bytes, int mixerCount) {
    return ByteReader.decodeFully(
        bytes,
        reader -> IntStream.range(0, mixerCount).mapToObj(_ -> reader.readUint64()).toList());
  }
}
