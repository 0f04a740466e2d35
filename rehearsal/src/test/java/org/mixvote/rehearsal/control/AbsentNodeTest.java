package org.mixvote.rehearsal.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.TestWorkloads;

/** A rehearsal must outlast the election's own wait for a node, and then go on without it. */
class AbsentNodeTest {
  private static final TrusteeId MIXER = TrusteeId.ofMixer(3);

  @Test
  void defaultTimeoutsOutlastTheCeremonyAndAMixersExtensions(@TempDir Path directory)
      throws IOException {
    RehearsalElection election =
        RehearsalElection.create(
            TestWorkloads.createWorkload(directory, true, "0,0,cast,yes").getElection(),
            4,
            4,
            Timeouts.DEFAULT,
            CascadeSettings.BASE,
            ShuffleSettings.BAYER_GROTH);

    StallTimeouts timeouts =
        StallTimeouts.createDefault(Duration.ofMinutes(3), election.manifest());

    assertThat(timeouts.getTimeout("key_ceremony")).isGreaterThan(Duration.ofMinutes(20));
    assertThat(timeouts.getTimeout("mixing")).isGreaterThan(Duration.ofMinutes(19));
    assertThat(timeouts.getTimeout("voting")).hasMinutes(3);
  }

  @Test
  void onlyANodeThatMissedTheCeremonyAndIsNotReadyIsAbsent() {
    assertThat(isAbsent(Health.State.UNREACHABLE, /* missedCeremony= */ true)).isTrue();
    assertThat(isAbsent(Health.State.READY, /* missedCeremony= */ true)).isFalse();
    assertThat(isAbsent(Health.State.UNREACHABLE, /* missedCeremony= */ false)).isFalse();
  }

  private static boolean isAbsent(Health.State state, boolean missedCeremony) {
    Health.NodeHealth node =
        new Health.NodeHealth(
            ElectionStatus.Node.of(MIXER),
            state,
            0,
            null,
            null,
            missedCeremony,
            null,
            null,
            null,
            null);
    return PrecomputationCheck.isAbsentNode(MIXER, new Health("", List.of(node), List.of()));
  }
}
