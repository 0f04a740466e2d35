package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NetworkScoreTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  @Test
  void noAddressOfANetworkHasABetterScore() {
    assertThat(computeScore("192.0.2.1", 0)).isEqualTo(computeScore("192.0.2.200", 0));
    assertThat(computeScore("2001:db8:1:2::1", 0)).isEqualTo(computeScore("2001:db8:1:3::1", 0));
  }

  @Test
  void neighboringNetworksHaveUnrelatedScores() {
    assertThat(
            IntStream.range(0, 256)
                .filter(index -> computeScore("198.18." + index + ".1", 0) < 0.25)
                .count())
        .isBetween(44L, 84L);
  }

  @Test
  void networkIsInTheFirstQuarterForOneUnbrokenQuarterOfEachPeriod() {
    long periodSeconds = NetworkScore.PERIOD.toSeconds();
    long[] admittedSeconds =
        LongStream.range(0, periodSeconds)
            .filter(seconds -> computeScore("192.0.2.1", seconds) < 0.25)
            .toArray();

    assertThat(admittedSeconds).hasSize((int) periodSeconds / 4);
    assertThat(
            LongStream.of(admittedSeconds)
                .filter(seconds -> computeScore("192.0.2.1", seconds + 1) >= 0.25))
        .hasSize(1);
  }

  private static double computeScore(String address, long offsetSeconds) {
    return NetworkScore.computeScore(
        ClientId.ofAddress(InetAddress.ofLiteral(address)), TIME_MILLIS + 1000 * offsetSeconds);
  }
}
