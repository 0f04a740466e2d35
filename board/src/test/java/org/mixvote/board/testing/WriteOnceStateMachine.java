package org.mixvote.board.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Rejection;
import org.mixvote.board.state.Speculation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.tlog.cache.EntrySummary;

/** Accepts one entry "key=value" for each key. The value "forged" fails preverification. */
public final class WriteOnceStateMachine implements StateMachine {
  /** The state is final once this key has a value. */
  public static final String FINAL_KEY = "final";

  private final Set<String> writtenKeys = new HashSet<>();
  private boolean hasForkAlarm;
  private final List<Entry> appliedEntries = Collections.synchronizedList(new ArrayList<>());
  private int verifiedBlockCount;
  private OptionalLong transitionTimeMillis = OptionalLong.empty();
  private int summarizedBlockCount;

  public static Entry createEntry(String key, String value) {
    return Entry.of((key + "=" + value).getBytes(UTF_8));
  }

  public void setTransitionTimeMillis(long timeMillis) {
    transitionTimeMillis = OptionalLong.of(timeMillis);
  }

  @Override
  public OptionalLong findTransitionTimeMillis() {
    return transitionTimeMillis;
  }

  public int getVerifiedBlockCount() {
    return verifiedBlockCount;
  }

  public int getSummarizedBlockCount() {
    return summarizedBlockCount;
  }

  public List<Entry> getAppliedEntries() {
    return List.copyOf(appliedEntries);
  }

  @Override
  public Map<Integer, Rejection> preverify(List<Entry> entries) {
    return IntStream.range(0, entries.size())
        .filter(index -> decodeText(entries.get(index)).endsWith("=forged"))
        .boxed()
        .collect(
            Collectors.toMap(
                index -> index, _ -> new Rejection("forged", "the entry is forged", true)));
  }

  @Override
  public Speculation beginSpeculation() {
    Set<String> speculativeKeys = new HashSet<>();
    return new Speculation() {
      @Override
      public Optional<Rejection> tryAppend(Entry entry) {
        boolean isValid =
            entry.isBoardEntry()
                || (!writtenKeys.contains(parseKey(entry)) && speculativeKeys.add(parseKey(entry)));
        return isValid
            ? Optional.empty()
            : Optional.of(new Rejection("written", "the key has a value", true));
      }

      @Override
      public void close() {
        speculativeKeys.clear();
      }
    };
  }

  @Override
  public void apply(long firstIndex, List<Entry> entries) {
    assertThat(preverify(entries)).isEmpty();
    verifiedBlockCount++;
    replay(firstIndex, entries);
  }

  @Override
  public void replay(long firstIndex, List<Entry> entries) {
    assertThat(firstIndex).isEqualTo(appliedEntries.size());
    appliedEntries.addAll(entries);
    entries.stream()
        .filter(entry -> !entry.isBoardEntry())
        .forEach(entry -> assertThat(writtenKeys.add(parseKey(entry))).isTrue());
  }

  @Override
  public void replaySummaries(long firstIndex, List<EntrySummary> summaries) {
    summarizedBlockCount++;
    StateMachine.super.replaySummaries(firstIndex, summaries);
  }

  @Override
  public boolean isFinal() {
    return writtenKeys.contains(FINAL_KEY);
  }

  private static String parseKey(Entry entry) {
    return decodeText(entry).split("=", 2)[0];
  }

  private static String decodeText(Entry entry) {
    return new String(entry.getBytes(), UTF_8);
  }

  public void raiseForkAlarm() {
    hasForkAlarm = true;
  }

  @Override
  public boolean hasForkAlarm() {
    return hasForkAlarm;
  }
}
