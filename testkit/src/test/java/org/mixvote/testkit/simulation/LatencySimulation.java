package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.environment.BoardLimits;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.ByteWriter;
import org.mixvote.testkit.simulation.environment.EventScheduler;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.environment.SimulatedNetwork;
import org.mixvote.testkit.simulation.environment.SimulatedReplica;
import org.mixvote.testkit.simulation.invariant.LogChecker;
import org.mixvote.testkit.simulation.invariant.ProposalChecker;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/**
 * Seven simulated replicas under a steady load, with 40 ms round trips and 2 ms fsyncs. Replica 0
 * leads first. A fault starts after a healthy period, and lasts to the end.
 */
final class LatencySimulation implements Instrumentation {
  private static final SimulatedElection ELECTION = new SimulatedElection();
  private static final int REPLICA_COUNT = SimulationPlan.REPLICA_COUNT;
  private static final long FAULT_START_MILLIS = 3000;
  private static final long LATENCY_MILLIS = 20;
  private static final long TIMEOUT_MILLIS = 600_000;

  /** On a capped link an entry stands for 50 ballots, so 50 entries a second are the peak load. */
  private static final long ENTRY_BIT_COUNT = 50L * 267 * Byte.SIZE;

  /** The wait for a receipt; {@code startMillis} counts from the start of the fault. */
  private record Sample(long startMillis, long waitMillis) {}

  private final SimulationContext context;
  private final EventScheduler scheduler;
  private final List<Sample> samples = new ArrayList<>();
  private final long[] bitsPerMillisecond = new long[REPLICA_COUNT];
  private final long[] sendEndMillis = new long[REPLICA_COUNT];
  private final long[] receiveEndMillis = new long[REPLICA_COUNT];
  private final Set<List<Integer>> blockedLinks = new HashSet<>();
  private ToLongFunction<Message> leaderDelayMillis = _ -> 0;
  private BiFunction<Integer, Message, Optional<Message>> messageFilter =
      (_, message) -> Optional.of(message);
  private long roundDelayMillis;
  private int submissionCount;

  LatencySimulation() {
    SimulationPlan plan =
        new SimulationPlan(
            0, Set.of(), List.of(), 0, 20_000, 0, BoardLimits.forTimeouts(getTimeouts()));
    scheduler = new EventScheduler(plan);
    context =
        new SimulationContext(
            plan,
            ELECTION,
            scheduler,
            new SimulatedNetwork(scheduler),
            new LogChecker(ELECTION.getManifest().getElectionId()),
            new ProposalChecker(),
            this);
    context.network().setLatencyModel(this::computeLatencyMillis);
    for (int index = 0; index < REPLICA_COUNT; index++) {
      context.network().addReplica(new SimulatedReplica(context, index, index, () -> _ -> {}));
      slowDisks(2, index);
    }
  }

  void slowDisks(long fsyncMillis, int... indexes) {
    IntStream.of(indexes).forEach(index -> getReplica(index).setFsyncMillis(fsyncMillis));
  }

  void delayLinks(long delayMillis, int... indexes) {
    IntStream.of(indexes)
        .forEach(index -> context.network().setSendDelayMillis(index, delayMillis));
  }

  void capLinks(long megabitsPerSecond, int... indexes) {
    IntStream.of(indexes).forEach(index -> bitsPerMillisecond[index] = 1000 * megabitsPerSecond);
  }

  void dropSentMessages(int sourceIndex) {
    IntStream.range(0, REPLICA_COUNT)
        .forEach(index -> blockedLinks.add(List.of(sourceIndex, index)));
  }

  void restoreLinks() {
    blockedLinks.clear();
  }

  void blockLinksToLeader(int... indexes) {
    IntStream.of(indexes)
        .forEach(index -> blockedLinks.addAll(List.of(List.of(0, index), List.of(index, 0))));
  }

  /** Makes replica 0 hold back the messages that it chooses, which its probes do not show. */
  void delayLeader(ToLongFunction<Message> delayMillis) {
    leaderDelayMillis = delayMillis;
  }

  /** Lengthens the three steps of every round in a way that no probe shows. */
  void delayRounds(long delayMillis) {
    roundDelayMillis = delayMillis;
  }

  /** Replaces or drops each message, given its sender's index. */
  void filterMessages(BiFunction<Integer, Message, Optional<Message>> filter) {
    messageFilter = filter;
  }

  void sendMessage(int sourceIndex, int destinationIndex, Message message) {
    getReplica(sourceIndex).sendMessage(destinationIndex, message);
  }

  /** Returns an entry that is valid only in a log of at least {@code height} blocks. */
  static Entry createEntry(int number, long height) {
    return Entry.of(
        new ByteWriter()
            .writeUint8(Byte.MAX_VALUE)
            .writeUint64(height)
            .writeUint32(number)
            .toBytes());
  }

  List<Block> getBlocks() {
    return context.logChecker().getBlocks();
  }

  void scheduleChange(long delayMillis, Runnable change) {
    scheduler.scheduleEvent(delayMillis, change);
  }

  /** Submits entries to the replicas in rotation, and returns once every entry has a receipt. */
  LatencySimulation runLoad(
      long durationMillis, long intervalMillis, Consumer<LatencySimulation> fault) {
    context.network().getReplicas().forEach(SimulatedReplica::startProcess);
    scheduler.scheduleEvent(FAULT_START_MILLIS, () -> fault.accept(this));
    for (long timeMillis = 1000;
        timeMillis < FAULT_START_MILLIS + durationMillis;
        timeMillis += intervalMillis) {
      int number = submissionCount++;
      scheduler.scheduleEvent(timeMillis, () -> submitEntry(number));
    }
    while (samples.size() < submissionCount && scheduler.getNowMillis() < TIMEOUT_MILLIS) {
      scheduler.runNextEvent();
    }
    assertThat(samples.size()).as("entries with a receipt").isEqualTo(submissionCount);
    return this;
  }

  /** Returns the p99 of the waits that began {@code startMillis} or more after the fault did. */
  long computeP99Millis(long startMillis) {
    long[] waits =
        samples.stream()
            .filter(sample -> sample.startMillis() >= startMillis)
            .mapToLong(Sample::waitMillis)
            .sorted()
            .toArray();
    return waits[waits.length * 99 / 100];
  }

  long countLeaderChanges() {
    List<Block> blocks = getBlocks();
    return IntStream.range(1, blocks.size())
        .filter(
            height ->
                blocks.get(height).getAuthorIndex() != blocks.get(height - 1).getAuthorIndex())
        .count();
  }

  BoardStatus getStatus(int replicaIndex) {
    return getReplica(replicaIndex).findStatus().orElseThrow();
  }

  @Override
  public void deliverMessage(ReplicaCore core, int replicaIndex, int senderIndex, Message message) {
    if (!blockedLinks.contains(List.of(senderIndex, replicaIndex))) {
      messageFilter
          .apply(senderIndex, message)
          .ifPresent(filtered -> core.onMessage(senderIndex, filtered));
    }
  }

  @Override
  public StateMachine decorateStateMachine(StateMachine stateMachine) {
    return new AcceptingStateMachine();
  }

  /** Like a client, it moves on from a replica that says it is slow. */
  private void submitEntry(int number) {
    int replicaIndex =
        IntStream.range(number, number + REPLICA_COUNT)
            .map(index -> index % REPLICA_COUNT)
            .filter(index -> !getStatus(index).isSlow())
            .findFirst()
            .orElse(number % REPLICA_COUNT);
    long startMillis = scheduler.getNowMillis();
    Entry entry = createEntry(number, 0);
    getReplica(replicaIndex)
        .submitEntry(
            entry,
            result -> {
              assertThat(result).isInstanceOf(SubmissionResult.Logged.class);
              samples.add(
                  new Sample(
                      startMillis - FAULT_START_MILLIS, scheduler.getNowMillis() - startMillis));
            });
  }

  private long computeLatencyMillis(int sourceIndex, int destinationIndex, Message message) {
    return LATENCY_MILLIS
        + (sourceIndex == 0 ? leaderDelayMillis.applyAsLong(message) : 0)
        + (message instanceof ConsensusMessage ? roundDelayMillis / 3 : 0)
        + enqueueMessage(sendEndMillis, sourceIndex, message)
        + enqueueMessage(receiveEndMillis, destinationIndex, message);
  }

  /** Returns the time that {@code message} spends in one direction of a capped link. */
  private long enqueueMessage(long[] endMillis, int index, Message message) {
    if (bitsPerMillisecond[index] == 0) {
      return 0;
    }
    endMillis[index] =
        Math.max(endMillis[index], scheduler.getNowMillis())
            + countEntries(message) * ENTRY_BIT_COUNT / bitsPerMillisecond[index];
    return endMillis[index] - scheduler.getNowMillis();
  }

  /** Ignores previews, because a previewed entry crosses a link only once. */
  private static int countEntries(Message message) {
    return switch (message) {
      case Forward forward -> forward.entries().size();
      case Proposal proposal -> proposal.block().getPayload().size();
      case BlockResponse response ->
          response.blocks().stream().mapToInt(decided -> decided.block().getPayload().size()).sum();
      default -> 0;
    };
  }

  private SimulatedReplica getReplica(int index) {
    return context.network().getReplicas().get(index);
  }

  private static final class AcceptingStateMachine implements StateMachine, Speculation {
    private long height;

    @Override
    public Map<Integer, Rejection> preverify(List<Entry> entries) {
      return Map.of();
    }

    @Override
    public Speculation beginSpeculation() {
      return this;
    }

    @Override
    public Optional<Rejection> tryAppend(Entry entry) {
      return entry.isBoardEntry() || ByteBuffer.wrap(entry.getBytes()).getLong(1) <= height
          ? Optional.empty()
          : Optional.of(new Rejection("premature", "the log has " + height + " blocks", false));
    }

    @Override
    public void apply(long firstIndex, List<Entry> entries) {
      height++;
    }

    @Override
    public void close() {}
  }
}
