package org.mixvote.board.recovery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.state.DueEntries;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.entry.Tick;

/**
 * Adds to a state machine the rule that a replica logs at most one rejoin nonce per interval. It
 * measures by logged ticks, so all replicas judge a nonce alike.
 */
public final class NonceRateLimiter implements StateMachine {
  private final StateMachine delegate;
  private final long intervalMillis;
  private final long[] nextNonceMillis;
  private long lastTickMillis;

  public NonceRateLimiter(ReplicaContext context, StateMachine delegate) {
    this.delegate = delegate;
    this.intervalMillis = context.getTimeouts().censorshipTimeoutMillis();
    this.nextNonceMillis = new long[context.getReplicaCount()];
  }

  @Override
  public Map<Integer, Rejection> preverify(List<Entry> entries) {
    return delegate.preverify(entries);
  }

  @Override
  public Speculation beginSpeculation() {
    return delegate.beginSpeculation().withPrecondition(this::validateNonceRate);
  }

  @Override
  public void apply(long firstIndex, List<Entry> entries) {
    delegate.apply(firstIndex, entries);
    recordBlock(entries);
  }

  @Override
  public DueEntries getDueEntries() {
    return delegate.getDueEntries();
  }

  @Override
  public OptionalLong findTransitionTimeMillis() {
    return delegate.findTransitionTimeMillis();
  }

  @Override
  public boolean isFinal() {
    return delegate.isFinal();
  }

  @Override
  public void replay(long firstIndex, List<Entry> entries) {
    delegate.replay(firstIndex, entries);
    recordBlock(entries);
  }

  @Override
  public byte[] summarizeEntry(Entry entry) {
    return delegate.summarizeEntry(entry);
  }

  @Override
  public void replaySummaries(long firstIndex, List<EntrySummary> summaries) {
    delegate.replaySummaries(firstIndex, summaries);
    recordBlock(
        summaries.stream()
            .filter(summary -> summary.getType() < LogEntries.FIRST_APPLICATION_TYPE)
            .map(summary -> Entry.of(summary.copyBody()))
            .toList());
  }

  private Optional<Rejection> validateNonceRate(Entry entry) {
    OptionalInt signer = Preverifier.findNonceSigner(entry);
    if (signer.isEmpty() || lastTickMillis >= nextNonceMillis[signer.getAsInt()]) {
      return Optional.empty();
    }
    return Optional.of(
        new Rejection(
            "rejoin.rate_limited",
            "replica %s logged a nonce less than %s ms ago"
                .formatted(signer.getAsInt(), intervalMillis),
            false));
  }

  private void recordBlock(List<Entry> entries) {
    lastTickMillis = Tick.fromEntry(entries.getFirst().getBytes()).timeMillis();
    for (Entry entry : entries) {
      Preverifier.findNonceSigner(entry)
          .ifPresent(signerIndex -> nextNonceMillis[signerIndex] = lastTickMillis + intervalMillis);
    }
  }
}
