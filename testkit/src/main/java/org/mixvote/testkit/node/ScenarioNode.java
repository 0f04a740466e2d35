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
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.board.TrusteeBoard;

/** Runs the real {@code replica} or {@code mixer} command with a scenario's decorators. */
public final class ScenarioNode {
  private static final int PREFIX_ARGUMENT_COUNT = 4;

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
    TrusteeDecorator decorator = createDecorator(context);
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

  /** Such a mixer sends no heartbeats, which would extend each of its turns by minutes. */
  private static boolean withholdsShuffle(HarnessClient harness) {
    return harness.findStall().isPresent()
        || harness.findFault(FaultMode.SHUFFLE_OUTPUT).isPresent()
        || harness.findFault(FaultMode.ANNOUNCE_DECOY).isPresent();
  }

  /** Recording is innermost, so that it sees exactly what the other decorators let out. */
  private static TrusteeDecorator createDecorator(NodeContext context) {
    CompletableFuture<RecordingBoard> recorder = new CompletableFuture<>();
    CompletableFuture<CheatingProver> cheater = new CompletableFuture<>();
    return new TrusteeDecorator(
        board -> {
          recorder.complete(new RecordingBoard(board, context));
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
