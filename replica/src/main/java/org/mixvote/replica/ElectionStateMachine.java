package org.mixvote.replica;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.mixvote.board.state.DueEntries;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.replica.status.Availability;
import org.mixvote.tlog.cache.EntrySummary;

/**
 * Runs an {@link ElectionState} as the board's state machine. It does no I/O and starts no thread,
 * so a deterministic simulator can use it.
 *
 * <p>The state memoizes successful cryptographic checks. So a ballot is verified once, whether it
 * arrives from a voter, from a peer, or first in a block fetched during catch-up.
 */
public final class ElectionStateMachine implements StateMachine {
  private static final Rejection FORK_REJECTION =
      new Rejection(RejectionCode.POLLS_SUSPENDED.getName(), Availability.FORK_DESCRIPTION, false);

  private final ElectionState state;
  private final Consumer<ElectionSnapshot> snapshotListener;
  private final BooleanSupplier hasForked;
  private final DueEntries dueEntries;

  /** Creates a state machine that calls {@code snapshotListener} after every block. */
  public ElectionStateMachine(ElectionState state, Consumer<ElectionSnapshot> snapshotListener) {
    this(state, snapshotListener, () -> false, DueEntries.NONE);
  }

  /** While {@code hasForked}, this replica neither proposes a ballot nor votes for one. */
  public ElectionStateMachine(
      ElectionState state,
      Consumer<ElectionSnapshot> snapshotListener,
      BooleanSupplier hasForked,
      DueEntries dueEntries) {
    this.dueEntries = dueEntries;
    this.state = state;
    this.hasForked = hasForked;
    this.snapshotListener = snapshotListener;
  }

  @Override
  public Map<Integer, Rejection> preverify(List<Entry> entries) {
    Map<Integer, Rejection> rejections = new TreeMap<>();
    state
        .preverify(extractBytes(entries))
        .forEach((index, rejection) -> rejections.put(index, convertRejection(rejection)));
    return rejections;
  }

  @Override
  public Speculation beginSpeculation() {
    var speculation = state.beginSpeculation();
    return new Speculation() {
      @Override
      public Optional<Rejection> tryAppend(Entry entry) {
        if (entry.getType() == BallotEntry.TYPE && hasForked.getAsBoolean()) {
          return Optional.of(FORK_REJECTION);
        }
        return speculation.tryAppend(entry.getBytes()).map(ElectionStateMachine::convertRejection);
      }

      @Override
      public void close() {
        // The election's speculation changes no shared state, so there is nothing to undo.
      }
    };
  }

  @Override
  public void apply(long firstIndex, List<Entry> entries) {
    state.verifyAndApply(extractBytes(entries));
    snapshotListener.accept(state.getSnapshot());
  }

  @Override
  public void replay(long firstIndex, List<Entry> entries) {
    state.replayVerifiedEntries(
        extractBytes(entries), entries.stream().map(Entry::getLeafHash).toList());
    snapshotListener.accept(state.getSnapshot());
  }

  @Override
  public byte[] summarizeEntry(Entry entry) {
    return ElectionState.summarizeEntry(entry.getBytes());
  }

  @Override
  public void replaySummaries(long firstIndex, List<EntrySummary> summaries) {
    state.replaySummaries(summaries);
    snapshotListener.accept(state.getSnapshot());
  }

  @Override
  public DueEntries getDueEntries() {
    return dueEntries;
  }

  /** The count waits for the tick that closes the polls. */
  @Override
  public OptionalLong findTransitionTimeMillis() {
    Schedule schedule = state.getSnapshot().schedule();
    return schedule.isOpen() ? OptionalLong.of(schedule.closingTimeMs()) : OptionalLong.empty();
  }

  @Override
  public boolean isFinal() {
    return state.getSnapshot().getOutcome().isPresent();
  }

  @Override
  public boolean hasForkAlarm() {
    return hasForked.getAsBoolean();
  }

  private static List<byte[]> extractBytes(List<Entry> entries) {
    return entries.stream().map(Entry::getBytes).toList();
  }

  private static Rejection convertRejection(
      org.mixvote.election.state.rejection.Rejection rejection) {
    return new Rejection(rejection.code().getName(), rejection.message(), rejection.isPermanent());
  }
}
