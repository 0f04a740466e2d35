package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that handshakes finish while a {@link ConnectionTable} is at its handshake limit. */
class HandshakeLimitTest {
  private static final int HANDSHAKE_LIMIT = 320;

  private long nowNanos;
  private final ConnectionTable table =
      new ConnectionTable(
          new ConnectionLimits(2 * HANDSHAKE_LIMIT, HANDSHAKE_LIMIT, 1, Duration.ZERO),
          () -> nowNanos);
  private int connectionCount;

  /**
   * Each tick of 100 ms brings 10 clients. A handshake takes 10 ticks, after which a failure is
   * retried.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 50, Integer.MAX_VALUE})
  void retriesOfABurstCease(int networkCount) {
    List<List<MockConnection>> pendingByTick = new ArrayList<>();
    for (int tick = 0; tick < 10; tick++) {
      pendingByTick.add(startHandshakes(80, networkCount));
    }

    for (int tick = 0; tick < 200; tick++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      List<MockConnection> finished = pendingByTick.removeFirst();
      finished.forEach(table::removeConnection);
      long retryCount = finished.stream().filter(connection -> connection.isAborted).count();
      pendingByTick.add(startHandshakes(10 + retryCount, networkCount));
    }

    assertThat(pendingByTick).extracting(List::size).containsOnly(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, Integer.MAX_VALUE})
  void stalledHandshakesExcludeNoNewClient(int networkCount) {
    openConnections(3 * HANDSHAKE_LIMIT, networkCount);

    MockConnection voter = openConnection("voter");
    openConnections(HANDSHAKE_LIMIT / 2 - 1, networkCount);

    assertThat(voter.isAborted).isFalse();
    assertThat(table.getRefusalCounts())
        .containsEntry("handshake_limit", (long) connectionCount - HANDSHAKE_LIMIT);
  }

  @Test
  void stalledHandshakesAreEvictedBeforeThoseOfVoters() {
    openConnections(3 * HANDSHAKE_LIMIT, 1);

    assertThat(openConnections(3 * HANDSHAKE_LIMIT / 4, Integer.MAX_VALUE))
        .noneMatch(voter -> voter.isAborted);
  }

  @Test
  void slowHandshakeSurvivesAFloodFromManyNetworks() {
    openConnections(3 * HANDSHAKE_LIMIT, Integer.MAX_VALUE);

    MockConnection voter = openConnection("voter");
    openConnections(HANDSHAKE_LIMIT - 1, Integer.MAX_VALUE);

    assertThat(voter.isAborted).isFalse();
  }

  @Test
  void startedHandshakeSurvivesAnyNumberOfSilentConnections() {
    MockConnection voter = startHandshakes(1, 1).getFirst();

    nowNanos += Duration.ofSeconds(9).toNanos();
    openConnections(10 * HANDSHAKE_LIMIT, Integer.MAX_VALUE);

    assertThat(voter.isAborted).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, Integer.MAX_VALUE})
  void abandonedHandshakesExcludeNoNewClientAfterTheGracePeriod(int networkCount) {
    startHandshakes(3 * HANDSHAKE_LIMIT, networkCount);

    nowNanos += ConnectionTable.HANDSHAKE_GRACE_PERIOD.toNanos() + 1;

    assertThat(startHandshakes(HANDSHAKE_LIMIT, Integer.MAX_VALUE))
        .noneMatch(voter -> voter.isAborted);
  }

  @Test
  void abandonedHandshakesOfOneNetworkExcludeNoNewClient() {
    startHandshakes(3 * HANDSHAKE_LIMIT, 1);

    assertThat(startHandshakes(3 * HANDSHAKE_LIMIT / 4, Integer.MAX_VALUE))
        .noneMatch(voter -> voter.isAborted);
  }

  /** Opens connections that each send a ClientHello and get its answer at once. */
  private List<MockConnection> startHandshakes(long count, int networkCount) {
    List<MockConnection> connections = new ArrayList<>();
    while (connections.size() < count) {
      String network = "network " + connectionCount % networkCount;
      connections.add(openConnection(network));
      table.updateConnection(
          connections.getLast(), ClientId.ofName(network), ConnectionTable.State.HANDSHAKING);
    }
    return connections;
  }

  private List<MockConnection> openConnections(long count, int networkCount) {
    return Stream.generate(() -> openConnection("network " + connectionCount % networkCount))
        .limit(count)
        .toList();
  }

  private MockConnection openConnection(String network) {
    MockConnection connection = new MockConnection();
    table.addConnection(connection, ClientId.ofName(network));
    connectionCount++;
    return connection;
  }

  private static final class MockConnection implements ConnectionTable.Connection {
    private boolean isAborted;

    @Override
    public void abortConnection() {
      isAborted = true;
    }
  }
}
