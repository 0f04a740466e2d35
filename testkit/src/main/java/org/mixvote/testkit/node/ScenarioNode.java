package org.mixvote.testkit.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.mixvote.cli.Main;
import org.mixvote.cli.node.MixerCommand;
import org.mixvote.cli.node.ReplicaCommand;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.JavaCommand;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** Runs the real {@code replica} or {@code mixer} command with a scenario's decorators. */
public final class ScenarioNode {
  private static final int PREFIX_ARGUMENT_COUNT = 4;
  private static final String DATA_DIRECTORY_PREFIX = "--data-directory=";

  private ScenarioNode() {}

  /** Returns the command that stands for {@code mixvote} at {@code node}. */
  public static List<String> buildCommandPrefix(
      List<String> jvmOptions, ClusterDirectory directory, TrusteeId node, int controlPort) {
    List<String> command =
        new ArrayList<>(JavaCommand.buildCommand(jvmOptions, ScenarioNode.class));
    Stream.of(directory.root(), node.role(), node.index(), controlPort)
        .forEach(argument -> command.add(argument.toString()));
    return command;
  }

  public static void main(String[] arguments) throws IOException {
    TrusteeId self = new TrusteeId(Role.parse(arguments[1]), Integer.parseInt(arguments[2]));
    HarnessClient harness = new HarnessClient(Integer.parseInt(arguments[3]), self);
    Thread.ofPlatform().name("fault-follower").daemon().start(harness::followFaults);
    NodeContext context =
        new NodeContext(new ClusterDirectory(Path.of(arguments[0])), self, harness);
    TrusteeDecorator decorator = createDecorator(context, findCacheDirectory(self, arguments));
    Object command =
        self.isMixer()
            ? new MixerCommand(decorator)
            : new ReplicaCommand(
                new ReplicaDecorator(
                    decorator,
                    host -> {
                      PeerFlooder flooder = new PeerFlooder(host, context);
                      flooder.start();
                      return new StallingHost(host, context, flooder::observeSentMessage);
                    },
                    new DelayingBlobRoutes(context)::decorateRoutes));
    System.exit(
        Main.createCommandLine(List.of(command))
            .execute(Arrays.copyOfRange(arguments, PREFIX_ARGUMENT_COUNT, arguments.length)));
  }

  /** Reads {@code arguments}, because a mixer's twin has its own data directory. */
  private static Path findCacheDirectory(TrusteeId self, String[] arguments) {
    Path dataDirectory =
        Stream.of(arguments)
            .filter(argument -> argument.startsWith(DATA_DIRECTORY_PREFIX))
            .map(argument -> Path.of(argument.substring(DATA_DIRECTORY_PREFIX.length())))
            .findFirst()
            .orElseThrow();
    return TrusteeDirectory.getCacheDirectory(
        self.isMixer() ? dataDirectory : Replica.getTrusteeDirectory(dataDirectory));
  }

  /** Such a mixer sends no heartbeats, which would extend each of its turns by minutes. */
  private static boolean withholdsShuffle(HarnessClient harness) {
    return harness.findStall().filter(stall -> !stall.sendsHeartbeats()).isPresent()
        || harness.findFault(FaultMode.SHUFFLE_OUTPUT).isPresent()
        || harness.findFault(FaultMode.ANNOUNCE_DECOY).isPresent();
  }

  /** Recording is innermost, so that it sees exactly what the other decorators let out. */
  private static TrusteeDecorator createDecorator(NodeContext context, Path cacheDirectory) {
    CompletableFuture<RecordingBoard> recorder = new CompletableFuture<>();
    CompletableFuture<CheatingProver> cheater = new CompletableFuture<>();
    return new TrusteeDecorator(
        board -> {
          recorder.complete(new RecordingBoard(board, context, cacheDirectory));
          TrusteeBoard cheating = new CheatingBoard(recorder.join(), context, cheater::join);
          return new StallingBoard(
              new TriggeringBoard(
                  new WithholdingBoard(new DecoyBoard(cheating, context), context), context),
              context);
        },
        prover -> {
          cheater.complete(new CheatingProver(prover, context, recorder.join()));
          return new RecordingProver(cheater.join(), context);
        },
        relay -> new CheatingRelay(relay, context),
        isEnabled -> () -> isEnabled.getAsBoolean() && !withholdsShuffle(context.getHarness()));
  }
}
