package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.testing.TestElection;

class ConnectionWarmerTest {
  @ParameterizedTest
  @CsvSource({"5, 10000, 0", "5, 100000, 2", "40, 30000, 0", "40, 499999, 2", "40, 500000, 6"})
  void opensConnectionsOnlyForARelayedList(int mixerCount, int rollSize, int expectedCount) {
    Manifest manifest = new TestElection(7, mixerCount, 1).getManifest();

    assertThat(ConnectionWarmer.countConnections(manifest, rollSize)).isEqualTo(expectedCount);
  }
}
