package org.mixvote.benchmarks.log;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.mixvote.board.Board;
import org.mixvote.board.BoardOptions;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.ElectionStateMachine;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.cache.VerifiedLogCache;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleFrontier;

/**
 * Times the log side of a large election on a {@link SyntheticLog}, without network or proofs.
 *
 * <ul>
 *   <li>{@code fill DIRECTORY ROLL_SIZE VOTER_COUNT} stores and applies the log, and prints the
 *       time for a block in each tenth of it
 *   <li>{@code replica DIRECTORY} opens the board, as a restarted replica does
 *   <li>{@code mixer DIRECTORY} replays the cache, closes the polls and hashes the cascade's input
 * </ul>
 */
public final class RestartBenchmark {
  private static final int PART_COUNT = 10;

  private final Path rollFile;
  private final Path boardDirectory;
  private final MerkleFrontier frontier = new MerkleFrontier();

  private RestartBenchmark(Path directory) {
    rollFile = directory.resolve("roll.bin");
    boardDirectory = directory.resolve("board");
  }

  public static void main(String[] arguments) throws IOException {
    RestartBenchmark benchmark =
        new RestartBenchmark(Files.createDirectories(Path.of(arguments[1])));
    switch (arguments[0]) {
      case "fill" ->
          benchmark.fillLog(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      case "replica" -> benchmark.restartReplica();
      case "mixer" -> benchmark.restartMixer();
      default -> throw new IllegalArgumentException("the mode must be fill, replica or mixer");
    }
  }

  private void fillLog(int rollSize, int voterCount) throws IOException {
    Roll roll = SyntheticLog.createRoll(rollSize);
    roll.write(rollFile);
    SyntheticLog log = new SyntheticLog(roll);
    ElectionDriver driver = log.getDriver();
    StateMachine stateMachine = new ElectionStateMachine(driver.getState(), _ -> {});
    StoreOwner owner = new StoreOwner(driver.getSnapshot().manifest().getElectionId(), 0);
    try (RocksBoardStore store = RocksBoardStore.open(boardDirectory, owner)) {
      storeBlock(store, stateMachine, driver.getLog().stream().map(Entry::of).toList());
      for (int part = 1; part <= PART_COUNT; part++) {
        long[] durations = new long[voterCount / PART_COUNT];
        int blockCount = 0;
        while (log.getVoterCount() < (long) voterCount * part / PART_COUNT) {
          List<Entry> entries = log.createBlock(SyntheticLog.BLOCK_BALLOT_COUNT);
          long startNanos = System.nanoTime();
          if (entries.stream()
              .anyMatch(entry -> store.findIndex(entry.getLeafHash()).isPresent())) {
            throw new IllegalStateException("a new entry is in the log already");
          }
          stateMachine.replay(frontier.getSize(), entries);
          storeBlock(store, stateMachine, entries);
          durations[blockCount++] = System.nanoTime() - startNanos;
        }
        Arrays.sort(durations, 0, blockCount);
        System.out.printf(
            Locale.ROOT,
            "%,d voters; a block: median %.2f ms, p99 %.2f ms, maximum %.1f ms%n",
            log.getVoterCount(),
            durations[blockCount / 2] / 1e6,
            durations[blockCount * 99 / 100] / 1e6,
            durations[blockCount - 1] / 1e6);
      }
      // A start verifies the last blocks, which random ballots would not pass.
      for (int count = 0; count < BlockResponse.MAXIMUM_BLOCK_COUNT; count++) {
        List<Entry> entries = log.createBlock(0);
        stateMachine.replay(frontier.getSize(), entries);
        storeBlock(store, stateMachine, entries);
      }
      store.sync();
    }
  }

  private void storeBlock(RocksBoardStore store, StateMachine stateMachine, List<Entry> entries) {
    Block block = new Block(store.getBlockCount(), 0, frontier.computeRoot(), entries);
    store.appendBlock(new CertifiedBlock(block, 0, List.of()));
    entries.forEach(entry -> frontier.append(entry.getLeafHash()));
    store.cacheBlock(
        entries.stream()
            .map(entry -> EntrySummary.of(entry.getLeafHash(), stateMachine.summarizeEntry(entry)))
            .toList(),
        frontier.copy());
  }

  private void restartReplica() throws IOException {
    Roll roll = Roll.read(rollFile);
    printUptime("read the roll");
    TestElection election = SyntheticLog.createElection(roll);
    ElectionState state = new ElectionState(election.getManifest(), roll);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    BoardOptions options =
        new BoardOptions(
            boardDirectory,
            election.getManifest().getLogIdentity(),
            0,
            election.getKey(TrusteeId.ofReplica(0)).getSigningKey(),
            BoardTimeouts.DEFAULT,
            Clock.fixed(Instant.EPOCH, ZoneOffset.UTC),
            address,
            _ -> address);
    try (Board _ = Board.open(options, new ElectionStateMachine(state, _ -> {}))) {
      printUptime("opened the board with " + state.getSnapshot().turnout());
      printLiveHeap();
    }
  }

  private void restartMixer() throws IOException {
    ElectionState state = createState();
    Manifest manifest = state.getSnapshot().manifest();
    printUptime("read the roll");
    new VerifiedLogCache(boardDirectory.resolve("cache"), manifest.getElectionId())
        .replaySegments(
            segment -> {
              segment.batches().forEach(state::replaySummaries);
              return true;
            });
    printUptime("replayed " + state.getSnapshot().turnout());
    printLiveHeap();
    while (!state.getSnapshot().schedule().hasClosed()) {
      long timeMs = state.getSnapshot().clock().timeMs() + manifest.getTimeouts().tickIntervalMs();
      state.verifyAndApply(List.of(new Tick(timeMs).toEntry()));
    }
    printUptime("closed the polls");
    printUptime(
        "hashed the input " + state.getSnapshot().cascade().orElseThrow().getInput().getHash());
    state.releaseCredentialsIfClosed();
    printLiveHeap();
    printUptime("ended at log size " + state.getSnapshot().logSize());
  }

  private ElectionState createState() throws IOException {
    Roll roll = Roll.read(rollFile);
    return new ElectionState(SyntheticLog.createElection(roll).getManifest(), roll);
  }

  private static void printUptime(String event) {
    System.out.printf(
        Locale.ROOT, "%.1f s: %s%n", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3, event);
  }

  private static void printLiveHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        Locale.ROOT,
        "live heap: %,d bytes%n",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
  }
}
