package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;
import org.mixvote.transport.admission.ConnectionTable.State;

/** Checks which connection a full {@link ConnectionTable} evicts. */
class ConnectionEvictionTest {
  private static final int MAXIMUM_COUNT = 3200;

  private final ConnectionTable table =
      new ConnectionTable(
          new ConnectionLimits(MAXIMUM_COUNT, MAXIMUM_COUNT / 2, MAXIMUM_COUNT, Duration.ZERO));
  private final List<String> evictedNetworks = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = "WATCHING", mode = Mode.EXCLUDE)
  void carrierKeepsItsNewConnectionsWhileOthersHaveLongBeenIdle(State state) {
    addIdleVoters(MAXIMUM_COUNT);

    addConnections("carrier", state, 100);

    assertThat(evictedNetworks).hasSize(100).startsWith("voter 0").endsWith("voter 99");
  }

  @ParameterizedTest
  @EnumSource(names = "WATCHING", mode = Mode.EXCLUDE)
  void networkWithALargeShareDisplacesOnlyItsOwnConnections(State state) {
    addIdleVoters(MAXIMUM_COUNT - 101);

    addConnections("flooder", state, 301);

    assertThat(evictedNetworks).hasSize(200).containsOnly("flooder");
  }

  @Test
  void busyNetworksWithSmallSharesDoNotDisplaceTheFewIdleConnections() {
    addIdleVoters(10);

    for (int index = 0; index < MAXIMUM_COUNT / 50; index++) {
      addConnections("flooder " + index, State.BUSY, 50);
    }

    assertThat(evictedNetworks).hasSize(10).allMatch(network -> network.startsWith("flooder"));
  }

  @Test
  void carrierKeepsItsIdleConnectionsWhileNewArrivalsWait() {
    addIdleVoters(MAXIMUM_COUNT / 2);
    addConnections("carrier", State.IDLE, 100);

    for (int index = 0; index < MAXIMUM_COUNT; index++) {
      addConnections("newcomer " + index, State.WAITING, 1);
    }

    assertThat(evictedNetworks).isNotEmpty().doesNotContain("carrier");
  }

  @Test
  void watchersHoldAQuarterOfTheConnectionsAndLoseThemToVoters() {
    addIdleVoters(100);
    for (int index = 0; index < 2 * MAXIMUM_COUNT; index++) {
      addConnections("watcher " + index, State.WATCHING, 1);
    }
    assertThat(evictedNetworks)
        .hasSize(2 * MAXIMUM_COUNT - MAXIMUM_COUNT / 4)
        .doesNotContain("watcher 0");

    addIdleVoters(MAXIMUM_COUNT - 100);

    assertThat(evictedNetworks)
        .hasSize(2 * MAXIMUM_COUNT)
        .allMatch(network -> network.startsWith("watcher"));
  }

  private void addIdleVoters(int voterCount) {
    for (int index = 0; index < voterCount; index++) {
      addConnections("voter " + index, State.IDLE, 1);
    }
  }

  private void addConnections(String network, State state, int connectionCount) {
    ClientId client = ClientId.ofName(network);
    for (int index = 0; index < connectionCount; index++) {
      ConnectionTable.Connection connection = () -> evictedNetworks.add(network);
      table.addConnection(connection, client);
      table.updateConnection(connection, client, state);
    }
  }
}
