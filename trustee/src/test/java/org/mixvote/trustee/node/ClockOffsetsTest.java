package org.mixvote.trustee.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;

class ClockOffsetsTest {
  private static final Manifest MANIFEST = new TestElection(4, 1, 10).getManifest();
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);

  @Test
  void fastLeaderIsBlamedAndItsObserverIsNot() {
    assertThat(computeOffsets(MIXER, 4000, 0, 0, 0))
        .containsEntry(MIXER, 0L)
        .containsEntry(TrusteeId.ofReplica(0), 4000L);
  }

  @Test
  void fastReplicaBlamesItself() {
    assertThat(computeOffsets(TrusteeId.ofReplica(3), -4000, -4000, -4000))
        .containsEntry(TrusteeId.ofReplica(3), 4000L)
        .containsEntry(TrusteeId.ofReplica(0), 0L);
  }

  @Test
  void fewerReplicasThanAQuorumAreNoReference() {
    assertThat(computeOffsets(MIXER, 0, 4000)).isEmpty();
  }

  private static Map<TrusteeId, Long> computeOffsets(TrusteeId self, long... replicaOffsetsMs) {
    Map<TrusteeId, PeerProbe.Result> results = new HashMap<>();
    for (int index = 0; index < replicaOffsetsMs.length; index++) {
      results.put(
          TrusteeId.ofReplica(index),
          new PeerProbe.Result(
              Health.State.READY,
              Optional.empty(),
              OptionalLong.of(replicaOffsetsMs[index]),
              Optional.empty()));
    }
    return ClockOffsets.computeOffsets(MANIFEST, self, results);
  }
}
