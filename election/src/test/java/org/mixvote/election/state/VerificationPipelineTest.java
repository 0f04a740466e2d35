package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

class VerificationPipelineTest {
  private final TestElection election = new TestElection(1, 1, 10);
  private final ElectionState state = new ElectionState(election.getManifest(), election.getRoll());
  private final List<Long> reportedSizes = new ArrayList<>();
  private final List<byte[]> log;

  VerificationPipelineTest() {
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    for (int rollIndex : List.of(0, 1, 0, 0, 2)) {
      driver.castBallot(rollIndex, 1);
    }
    log = new ArrayList<>(driver.getLog());
  }

  @Test
  void eachCallbackSeesTheStateAfterExactlyItsEntries() {
    verifyLog();

    assertThat(reportedSizes).isEqualTo(LongStream.rangeClosed(1, log.size()).boxed().toList());
    assertThat(state.getSnapshot().turnout()).isEqualTo(new Turnout(3, 5));
  }

  @Test
  void forgedBallotIsNeitherAppliedNorReported() {
    int forgedIndex = log.size() - 2;
    byte[] forged = log.get(forgedIndex);
    forged[forged.length - 1] ^= 1;

    assertThatThrownBy(this::verifyLog)
        .isInstanceOfSatisfying(
            InvalidLogException.class,
            failure -> assertThat(failure.getLogIndex()).isEqualTo(forgedIndex));
    assertThat(state.getSnapshot().logSize()).isEqualTo(forgedIndex);
    assertThat(reportedSizes).hasSize(forgedIndex);
  }

  private void verifyLog() {
    VerificationPipeline pipeline = new VerificationPipeline(state);
    for (byte[] entry : log) {
      pipeline.addEntries(List.of(entry), () -> reportedSizes.add(state.getSnapshot().logSize()));
    }
    pipeline.flushEntries();
  }
}
