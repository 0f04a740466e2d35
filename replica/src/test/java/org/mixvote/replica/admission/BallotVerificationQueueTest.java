package org.mixvote.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.replica.admission.BallotVerificationQueue.FIRST_BALLOT_QUEUE_CAPACITY;
import static org.mixvote.replica.admission.BallotVerificationQueue.MAXIMUM_BATCH_SIZE;
import static org.mixvote.replica.admission.BallotVerificationQueue.REVOTE_QUEUE_CAPACITY;
import static org.mixvote.replica.admission.BallotVerificationQueue.SUSPECT_BALLOTS_PER_BATCH;
import static org.mixvote.replica.admission.BallotVerificationQueue.SUSPECT_QUEUE_CAPACITY;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.transport.admission.ClientId;

class BallotVerificationQueueTest {
  private static final int BLOCK_SIZE = 250;
  private static final byte[] FIRST_BALLOT = {1};
  private static final byte[] REVOTE = {2};
  private static final byte[] INVALID_BALLOT = {3};
  private static final Rejection REJECTION = new Rejection(RejectionCode.INVALID_PROOF, "invalid");

  private final Queue<Runnable> workers = new ArrayDeque<>();
  private final List<List<byte[]>> batches = new ArrayList<>();
  private final Queue<CompletableFuture<String>> mempool = new ArrayDeque<>();
  private long nowNanos;
  private final BallotVerificationQueue queue =
      new BallotVerificationQueue(this::verifyBatch, workers::add, 1, () -> nowNanos);

  @Test
  void verifiesFirstBallotsBeforeRevotesAndShedsRevotesFirst() {
    var revotes = submitBallots(REVOTE_QUEUE_CAPACITY + 1, REVOTE, "a");
    var firstBallot = verifyBallot(FIRST_BALLOT, false, "a");
    assertThat(workers).hasSize(1);
    workers.remove().run();

    assertThat(batches.getFirst()).hasSize(MAXIMUM_BATCH_SIZE).startsWith(FIRST_BALLOT);
    assertThat(firstBallot).isCompletedWithValue(Optional.empty());
    assertThat(revotes.get(REVOTE_QUEUE_CAPACITY - 1)).isCompletedWithValue(Optional.empty());
    assertThatThrownBy(revotes.getLast()::join).hasMessageContaining("await verification");
  }

  @Test
  void floodThatFillsTheQueueLeavesAValidBallotInTheFirstBatch() {
    var flood = submitBallots(FIRST_BALLOT_QUEUE_CAPACITY, INVALID_BALLOT, "flooder");
    var valid = verifyBallot(FIRST_BALLOT, false, "voter");
    workers.remove().run();

    assertThat(valid).isCompletedWithValue(Optional.empty());
    assertThat(batches.getFirst().get(1)).isEqualTo(FIRST_BALLOT);
    assertThat(batches.get(1)).hasSize(SUSPECT_BALLOTS_PER_BATCH);
    assertThat(flood.getFirst()).isCompletedWithValue(Optional.of(REJECTION));
    assertThat(flood).allMatch(CompletableFuture::isDone);
    assertThat(batches.stream().mapToInt(List::size).sum())
        .isEqualTo(MAXIMUM_BATCH_SIZE + SUSPECT_QUEUE_CAPACITY);

    var validFromSameAddress = verifyBallot(FIRST_BALLOT, false, "flooder");
    workers.remove().run();
    assertThat(validFromSameAddress).isCompletedWithValue(Optional.empty());
  }

  @Test
  void networkThatChangesItsAddressDelaysNoRevoteAndKeepsFewBallotsPending() {
    for (int address = 1; address <= 2; address++) {
      var _ = verifyBallotFromAddress(INVALID_BALLOT, address);
      workers.remove().run();
    }
    batches.clear();

    var flood =
        IntStream.range(3, 3000)
            .mapToObj(address -> verifyBallotFromAddress(INVALID_BALLOT, address))
            .toList();
    long pendingCount = flood.stream().filter(result -> !result.isDone()).count();
    var _ = verifyBallot(REVOTE, true, "voter");
    workers.remove().run();

    assertThat(batches.getFirst().getFirst()).isEqualTo(REVOTE);
    assertThat(pendingCount).isEqualTo(SUSPECT_QUEUE_CAPACITY);
  }

  @Test
  void floodFromOneAddressDelaysNoOtherAddressOfItsNetwork() {
    for (int count = 0; count < 2 + SUSPECT_QUEUE_CAPACITY; count++) {
      var _ = verifyBallotFromAddress(INVALID_BALLOT, 1);
      if (count < 2) {
        workers.remove().run();
      }
    }
    batches.clear();

    var _ = verifyBallotFromAddress(FIRST_BALLOT, 2);
    workers.remove().run();

    assertThat(batches.getFirst().getFirst()).isEqualTo(FIRST_BALLOT);
  }

  @Test
  void ballotFromASuspectNetworkDisplacesOneOfAFlood() {
    for (int address = 1; address <= 2; address++) {
      var _ = verifyBallotFromAddress(INVALID_BALLOT, address);
    }
    workers.remove().run();
    var flood =
        Stream.generate(() -> verifyBallotFromAddress(INVALID_BALLOT, 1))
            .limit(SUSPECT_QUEUE_CAPACITY)
            .toList();

    var valid = verifyBallotFromAddress(FIRST_BALLOT, 3);
    workers.remove().run();

    assertThat(valid).isCompletedWithValue(Optional.empty());
    assertThat(batches.get(1)).contains(FIRST_BALLOT);
    assertThat(flood).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
  }

  @Test
  void reportsLocalFailureAsErrorAndKeepsItsWorker() {
    var failed = verifyBallot(new byte[0], false, "a");
    workers.remove().run();
    var valid = verifyBallot(FIRST_BALLOT, false, "a");
    workers.remove().run();

    assertThatThrownBy(failed::join).hasCauseInstanceOf(ArrayIndexOutOfBoundsException.class);
    assertThat(valid).isCompletedWithValue(Optional.empty());
  }

  @Test
  void holdsBacklogUntilTheBoardResolvesBallotsAndThenTakesFirstBallots() {
    CompletableFuture<String> decision = new CompletableFuture<>();
    for (int count = 0; count < 2 * SubmissionWindow.MINIMUM_SIZE; count++) {
      assertThat(queue.verifyBallot(REVOTE, true, ClientId.ofName("a"), _ -> decision)).isNotDone();
    }
    workers.remove().run();
    var firstBallot = verifyBallot(FIRST_BALLOT, false, "a");
    assertThat(batches).extracting(List::size).containsExactly(SubmissionWindow.MINIMUM_SIZE);
    assertThat(workers).isEmpty();

    decision.complete("logged");
    workers.remove().run();

    assertThat(firstBallot).isCompletedWithValue(Optional.empty());
    assertThat(batches.get(1)).startsWith(FIRST_BALLOT);
    assertThat(batches.stream().mapToInt(List::size).sum())
        .isEqualTo(2 * SubmissionWindow.MINIMUM_SIZE + 1);
  }

  /**
   * For 20 s, a board that logs 2,500 ballots a second is offered 7,500, a fifth of them revotes.
   */
  @Test
  void sustainedOverloadIsRefusedAtOnceInBoundedMemoryAndEndsInRecovery() {
    List<CompletableFuture<String>> firstBallots = new ArrayList<>();
    List<CompletableFuture<String>> revotes = new ArrayList<>();
    for (int height = 0; height < 200; height++) {
      offerBallots(150, REVOTE, revotes);
      offerBallots(600, FIRST_BALLOT, firstBallots);
      logBlock();
      assertThat(mempool).hasSizeLessThanOrEqualTo(11 * BLOCK_SIZE);
    }
    assertThat(revotes).hasSizeLessThan(REVOTE_QUEUE_CAPACITY + SubmissionWindow.MINIMUM_SIZE);
    assertThat(revotes).noneMatch(CompletableFuture::isDone);
    assertThat(firstBallots).filteredOn(CompletableFuture::isDone).hasSize(200 * BLOCK_SIZE);
    assertThat(firstBallots)
        .hasSizeLessThanOrEqualTo(211 * BLOCK_SIZE + FIRST_BALLOT_QUEUE_CAPACITY);

    for (int height = 0; height < 200; height++) {
      logBlock();
    }
    assertThat(
            Stream.concat(firstBallots.stream(), revotes.stream())
                .map(CompletableFuture::resultNow))
        .containsOnly("logged");
    revotes.clear();
    offerBallots(1, REVOTE, revotes);
    logBlock();
    assertThat(revotes.getFirst()).isCompletedWithValue("logged");
  }

  /** Adds to {@code admitted} the results of the ballots that are not refused immediately. */
  private void offerBallots(int count, byte[] entry, List<CompletableFuture<String>> admitted) {
    for (int index = 0; index < count; index++) {
      CompletableFuture<String> decision = new CompletableFuture<>();
      CompletableFuture<String> result =
          queue.verifyBallot(
              entry,
              Arrays.equals(entry, REVOTE),
              ClientId.ofName("a"),
              _ -> {
                mempool.add(decision);
                return decision;
              });
      if (result.isDone()) {
        assertThat(result.exceptionNow()).hasMessageContaining("await verification");
      } else {
        admitted.add(result);
      }
    }
  }

  private void logBlock() {
    while (!workers.isEmpty()) {
      workers.remove().run();
    }
    nowNanos += SubmissionWindow.TARGET_DELAY_NANOS / 10;
    for (int count = 0; count < BLOCK_SIZE && !mempool.isEmpty(); count++) {
      mempool.remove().complete("logged");
    }
  }

  private CompletableFuture<Optional<Rejection>> verifyBallot(
      byte[] entry, boolean isRevote, String clientId) {
    return queue.verifyBallot(
        entry, isRevote, ClientId.ofName(clientId), CompletableFuture::completedFuture);
  }

  private CompletableFuture<Optional<Rejection>> verifyBallotFromAddress(
      byte[] entry, int address) {
    ClientId clientId = new ClientId(List.of("network", "address " + address));
    return queue.verifyBallot(entry, false, clientId, CompletableFuture::completedFuture);
  }

  private List<CompletableFuture<Optional<Rejection>>> submitBallots(
      int count, byte[] entry, String clientId) {
    return Stream.generate(() -> verifyBallot(entry, Arrays.equals(entry, REVOTE), clientId))
        .limit(count)
        .toList();
  }

  private Map<Integer, Rejection> verifyBatch(List<byte[]> entries) {
    batches.add(entries);
    return IntStream.range(0, entries.size())
        .filter(index -> entries.get(index)[0] == INVALID_BALLOT[0])
        .boxed()
        .collect(Collectors.toMap(index -> index, _ -> REJECTION));
  }
}
