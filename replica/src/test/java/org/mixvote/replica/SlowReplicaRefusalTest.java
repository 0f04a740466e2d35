package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.Probe;
import org.mixvote.transport.http.HttpEndpoint;

@Timeout(300)
class SlowReplicaRefusalTest {
  @Test
  void replicaWhoseProbesReachNobodyRefusesBallots(@TempDir Path directory) throws Exception {
    try (LocalElection local = new LocalElection(directory, 4);
        HttpEndpoint endpoint = local.openEndpoint(3)) {
      for (int index = 0; index < 3; index++) {
        local.startReplica(index);
      }
      local.startReplica(
          3,
          Optional.empty(),
          Optional.empty(),
          new ReplicaDecorator(
              ReplicaDecorator.NONE.trustee(), SlowReplicaRefusalTest::dropProbes, _ -> {}));

      Instant deadline = Instant.now().plus(LocalElection.TIMEOUT);
      String error;
      do {
        Thread.sleep(200);
        error =
            LocalElection.getError(
                endpoint.post("/v1/ballots", new byte[1], 1 << 10, LocalElection.TIMEOUT));
      } while (!error.equals("503 slow") && Instant.now().isBefore(deadline));

      assertThat(error).isEqualTo("503 slow");
    }
  }

  private static ReplicaHost dropProbes(ReplicaHost host) {
    return (ReplicaHost)
        Proxy.newProxyInstance(
            ReplicaHost.class.getClassLoader(),
            new Class<?>[] {ReplicaHost.class},
            (_, method, arguments) ->
                method.getName().equals("sendMessage") && arguments[1] instanceof Probe
                    ? null
                    : method.invoke(host, arguments));
  }
}
