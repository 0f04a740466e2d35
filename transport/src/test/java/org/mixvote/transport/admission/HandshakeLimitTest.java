package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks that handshakes finish while a {@link ConnectionTable} is at its handshake limit. */
class HandshakeLimitTest {
  private static final int HANDSHAKE_LIMIT = 320;

  private final ConnectionTable table =
      new ConnectionTable(
          new ConnectionLimits(2 * HANDSHAKE_LIMIT, HANDSHAKE_LIMIT, 1, Duration.ZERO));
  private int connectionCount;

  /** Each tick brings 10 clients. A handshake takes 10 ticks, after which a failure is retried. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50, Integer.MAX_VALUE})
  void retriesOfABurstCease(int networkCount) {
    List<List<MockConnection>> pendingByTick = new ArrayList<>();
    for (int tick = 0; tick < 10; tick++) {
      pendingByTick.add(openConnections(80, networkCount));
    }

    for (int tick = 0; tick < 200; tick++) {
      List<MockConnection> finished = pendingByTick.removeFirst();
      finished.forEach(table::removeConnection);
      long retryCount = finished.stream().filter(connection -> connection.isAborted).count();
      pendingByTick.add(openConnections(10 + retryCount, networkCount));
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
  @ExpectedToFail("stalled handshakes in the older half are never evicted")
  void stalledHandshakesAreEvictedBeforeThoseOfVoters() {
    openConnections(3 * HANDSHAKE_LIMIT, 1);

    assertThat(openConnections(3 * HANDSHAKE_LIMIT / 4, Integer.MAX_VALUE))
        .noneMatch(voter -> voter.isAborted);
  }

  @Test
  @ExpectedToFail("a slow handshake looks like a silent connection of another network")
  void slowHandshakeSurvivesAFloodFromManyNetworks() {
    openConnections(3 * HANDSHAKE_LIMIT, Integer.MAX_VALUE);

    MockConnection voter = openConnection("voter");
    openConnections(HANDSHAKE_LIMIT - 1, Integer.MAX_VALUE);

    assertThat(voter.isAborted).isFalse();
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
