package org.mixvote.rehearsal.load;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotBatchBuilder;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.setup.VoterCredentials;

/**
 * Every ballot of a workload, built in vectorized batches before the clock starts, because voters'
 * devices do that work in a real election. The bytes live in a mapped file.
 */
public final class PrebuiltBallots implements AutoCloseable {
  private static final int BATCH_SIZE = 32_768;

  private final RowPlan plan;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment storage;

  private PrebuiltBallots(RowPlan plan, Path file, MapMode mode, OpenOption... options)
      throws IOException {
    this.plan = plan;
    long byteCount = (long) plan.getWorkload().getRowCount() * Ballot.BYTE_COUNT;
    try (FileChannel channel = FileChannel.open(file, options)) {
      if (mode.equals(MapMode.READ_ONLY) && channel.size() != byteCount) {
        throw new MalformedDataException(
            "%s has %s bytes, expected %s".formatted(file, channel.size(), byteCount));
      }
      storage = channel.map(mode, 0, byteCount, arena);
    }
  }

  public static PrebuiltBallots buildBallots(
      RowPlan plan, VoterCredentials credentials, BallotContext context, Path temporaryDirectory)
      throws IOException {
    Path file = Files.createTempFile(temporaryDirectory, "ballots", ".tmp");
    PrebuiltBallots ballots =
        new PrebuiltBallots(plan, file, MapMode.READ_WRITE, READ, WRITE, DELETE_ON_CLOSE);
    ballots.buildChains(credentials, context, _ -> {});
    return ballots;
  }

  /** Builds the ballots in {@code file}, which exists only once they are complete and durable. */
  public static PrebuiltBallots createFile(
      RowPlan plan,
      VoterCredentials credentials,
      BallotContext context,
      Path file,
      Progress progress)
      throws IOException {
    Path temporaryFile = file.resolveSibling("ballots" + DurableFiles.TEMPORARY_SUFFIX);
    PrebuiltBallots ballots =
        new PrebuiltBallots(
            plan, temporaryFile, MapMode.READ_WRITE, READ, WRITE, CREATE, TRUNCATE_EXISTING);
    AtomicLong builtCount = new AtomicLong();
    long totalCount = plan.streamCastRows().count();
    ballots.buildChains(
        credentials,
        context,
        count -> progress.reportCount("ballots", builtCount.addAndGet(count), totalCount));
    ballots.storage.force();
    DurableFiles.syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    return ballots;
  }

  /** Opens the result of {@link #createFile} for the same {@code plan}. */
  public static PrebuiltBallots openFile(RowPlan plan, Path file) throws IOException {
    return new PrebuiltBallots(plan, file, MapMode.READ_ONLY, READ);
  }

  /** Passes the size of each finished batch to {@code batchListener}, on any thread. */
  private void buildChains(
      VoterCredentials credentials, BallotContext context, IntConsumer batchListener) {
    // A revote names the hash of the ballot it replaces, so chain depths are built in order.
    int[] depths = computeChainDepths(plan);
    int[] rows = RowPlan.sortRows(plan.streamCastRows(), row -> depths[row]);
    int start = 0;
    for (int end = 1; end <= rows.length; end++) {
      if (end == rows.length || depths[rows[end]] != depths[rows[start]]) {
        buildBatches(Arrays.copyOfRange(rows, start, end), credentials, context, batchListener);
        start = end;
      }
    }
  }

  public Ballot getBallot(int castRow) {
    return ByteReader.decodeFully(getSlot(castRow).toArray(JAVA_BYTE), Ballot::decode);
  }

  /** Unmaps the file, which frees a temporary one's disk space. Idempotent. */
  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private static int[] computeChainDepths(RowPlan plan) {
    int[] depths = new int[plan.getWorkload().getRowCount()];
    plan.streamCastRows()
        .filter(row -> plan.getReplacedRow(row) != RowPlan.NO_ROW)
        .forEach(row -> depths[row] = depths[plan.getReplacedRow(row)] + 1);
    return depths;
  }

  /** Runs the batches in parallel, because the encoding and hashing within one are serial. */
  private void buildBatches(
      int[] rows, VoterCredentials credentials, BallotContext context, IntConsumer batchListener) {
    Parallelism.forEachIndex(
        Math.ceilDiv(rows.length, BATCH_SIZE),
        index -> {
          int start = index * BATCH_SIZE;
          int end = Math.min(rows.length, start + BATCH_SIZE);
          buildBatch(Arrays.copyOfRange(rows, start, end), credentials, context);
          batchListener.accept(end - start);
        });
  }

  private void buildBatch(int[] rows, VoterCredentials credentials, BallotContext context) {
    int[] voters = Arrays.stream(rows).map(plan.getWorkload()::getVoter).toArray();
    List<CredentialKey> keys =
        CredentialKey.deriveAll(
            credentials.manifest().getNonce(), voters, credentials::deriveCodes);
    Map<List<Integer>, Point> plaintexts = new HashMap<>();
    List<BallotBatchBuilder.Request> requests = new ArrayList<>();
    for (int index = 0; index < rows.length; index++) {
      Point plaintext =
          plaintexts.computeIfAbsent(
              plan.getWorkload().getAnswers(rows[index]),
              credentials.manifest().getAnswerCodec()::encode);
      int reissueCount = plan.getReissueCount(rows[index]);
      CredentialKey key =
          reissueCount == 0 ? keys.get(index) : credentials.deriveKey(voters[index], reissueCount);
      requests.add(
          new BallotBatchBuilder.Request(
              voters[index], key, plaintext, findReplacedHash(rows[index])));
    }
    List<Ballot> ballots = BallotBatchBuilder.buildAll(context, requests);
    for (int index = 0; index < rows.length; index++) {
      ByteWriter writer = new ByteWriter();
      ballots.get(index).encode(writer);
      getSlot(rows[index]).copyFrom(MemorySegment.ofArray(writer.toBytes()));
    }
  }

  private Optional<Hash> findReplacedHash(int castRow) {
    int replacedRow = plan.getReplacedRow(castRow);
    return replacedRow == RowPlan.NO_ROW
        ? Optional.empty()
        : Optional.of(new BallotEntry(getBallot(replacedRow)).computeHash());
  }

  private MemorySegment getSlot(int castRow) {
    return storage.asSlice((long) castRow * Ballot.BYTE_COUNT, Ballot.BYTE_COUNT);
  }
}
