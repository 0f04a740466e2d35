package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The time from close to seal for 40 mixers and 7 replicas, of which 13 and 2 collude. The times of
 * steps, verdicts and expiries are a model of 4,000,000 ballots under attack.
 */
class CascadeCoalitionTest {
  private static final long TICK_MS = 400;
  private static final long HONEST_SHUFFLE_MS = 8800;
  private static final long VERDICT_MS = 1200;
  private static final long EXPIRY_DELAY_MS = 600;

  /** The goal of 600 s, less 42 s for the decryption. */
  private static final long MAXIMUM_SEAL_TIME_MS = 558_000;

  private static final TestElection ELECTION =
      new TestElection(7, 40, Scenarios.ROLL_SIZE, Scenarios::applySettings);
  private static final PlaceholderMessages PLACEHOLDERS = new PlaceholderMessages(ELECTION);
  private static final Optional<StoredBlob> KEEP_LIST =
      PLACEHOLDERS.createWaiver(TrusteeId.ofMixer(0)).keepList();
  private static final ShuffleMessage SHUFFLE =
      PLACEHOLDERS.createShuffle(
          new Lease(0, TrusteeId.ofMixer(0), 1, Hash.compute(), 0, 0, 0, 0),
          Scenarios.BALLOT_COUNT);
  private static final ElectionSnapshot CLOSED =
      new ElectionDriver(ELECTION, Scenarios.createClosedLog(ELECTION)).getSnapshot();

  /** A colluder stalls until attempt {@code shuffleAttempt}, and shuffles as that turn ends. */
  private record Strategy(
      long firstReadyDelayMs,
      long laterReadyDelayMs,
      boolean hasWaiver,
      int shuffleAttempt,
      boolean isValid) {}

  private static final Strategy HONEST = new Strategy(4000, 0, false, 1, true);

  private final Map<TrusteeId, Strategy> colluders = new HashMap<>();
  private final Map<TrusteeId, Long> readyTimesMs = new HashMap<>();
  private Cascade cascade = CLOSED.cascade().orElseThrow();
  private BoardClock clock = BoardClock.INITIAL;

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void noCoalitionExceedsTheBoundOrRemovesAnHonestMixer(@ForAll long seed) {
    Random random = new Random(seed);
    List<Strategy> strategies =
        List.of(drawStrategy(random), drawStrategy(random), drawStrategy(random));
    int strategyCount = 1 + random.nextInt(strategies.size());
    colluders.clear();
    for (Role role : List.of(Role.MIXER, Role.REPLICA)) {
      List<TrusteeId> members = new ArrayList<>(getMembers(role));
      Collections.shuffle(members, random);
      for (TrusteeId member : members.subList(0, role == Role.MIXER ? 13 : 2)) {
        colluders.put(member, strategies.get(random.nextInt(strategyCount)));
      }
    }
    runCascade();
  }

  @Example
  void stallersCostBothTurnsUntilTheDeadlineEndsTheirSecondTurns() {
    Strategy staller = new Strategy(4000, 0, false, Integer.MAX_VALUE, true);
    long honestTimeMs = runCascade();
    getMembers(Role.MIXER).subList(0, 3).forEach(mixer -> colluders.put(mixer, staller));
    assertThat(runCascade() - honestTimeMs).isEqualTo(3 * (32_000 + 2 * EXPIRY_DELAY_MS));
    getMembers(Role.MIXER).subList(0, 13).forEach(mixer -> colluders.put(mixer, staller));
    assertThat(runCascade()).isLessThan(470_000);
  }

  private static Strategy drawStrategy(Random random) {
    List<Long> readyDelaysMs = List.of(0L, 30_000L, 30_400L, 420_000L, random.nextLong(500_000));
    return new Strategy(
        readyDelaysMs.get(random.nextInt(readyDelaysMs.size())),
        random.nextBoolean() ? 29_600 : random.nextLong(60_000),
        random.nextInt(4) == 0,
        1 + random.nextInt(3),
        random.nextBoolean());
  }

  /** Returns the time of the seal. Runs on {@link Cascade} alone, to need no signatures. */
  private long runCascade() {
    cascade = CLOSED.cascade().orElseThrow();
    clock = BoardClock.INITIAL;
    List<TrusteeId> trustees = ELECTION.getManifest().getTrustees();
    trustees.forEach(
        trustee -> readyTimesMs.put(trustee, getStrategy(trustee).firstReadyDelayMs()));
    while (cascade.getSealedListHash().isEmpty()) {
      long timeMs = clock.timeMs() + TICK_MS;
      assertThat(timeMs).isLessThanOrEqualTo(MAXIMUM_SEAL_TIME_MS);
      clock = new BoardClock(Optional.empty(), timeMs, timeMs);
      cascade = cascade.withTick(clock, TICK_MS);
      trustees.forEach(this::postReadyIfDue);
      cascade.getLease().ifPresent(this::endLeaseIfDue);
      cascade.getPendingShuffle().ifPresent(this::postVerdictsIfDue);
    }
    List<TrusteeId> authors =
        cascade.getAcceptedShuffles().stream().map(Review::getAuthor).toList();
    assertThat(authors)
        .doesNotHaveDuplicates()
        .containsAll(
            getMembers(Role.MIXER).stream()
                .filter(mixer -> !colluders.containsKey(mixer))
                .toList());
    if (!authors.containsAll(getMembers(Role.MIXER))) {
      assertThat(authors).filteredOn(author -> !author.isMixer()).hasSize(3);
    }
    return clock.timeMs();
  }

  private void postReadyIfDue(TrusteeId trustee) {
    if (clock.timeMs() >= readyTimesMs.getOrDefault(trustee, Long.MAX_VALUE)) {
      readyTimesMs.remove(trustee);
      cascade
          .findReadyAttempt(trustee)
          .ifPresent(
              attempt -> {
                boolean hasWaiver =
                    getStrategy(trustee).hasWaiver() && trustee.isMixer() && attempt == 1;
                cascade =
                    cascade.withReady(
                        trustee, new ReadyMessage(hasWaiver, attempt, KEEP_LIST), clock);
              });
    }
  }

  private void endLeaseIfDue(Lease lease) {
    Strategy strategy = getStrategy(lease.holder());
    long elapsedMs = clock.timeMs() - lease.startTimeMs();
    long expiryMs = lease.durationMs() + EXPIRY_DELAY_MS;
    long shuffleMs = colluders.containsKey(lease.holder()) ? expiryMs : HONEST_SHUFFLE_MS;
    if (elapsedMs >= shuffleMs && lease.attempt() >= strategy.shuffleAttempt()) {
      cascade =
          cascade.withShuffle(
              createEntry(
                  lease.holder(),
                  new ShuffleMessage(
                      lease.attempt(),
                      lease.inputHash(),
                      SHUFFLE.output(),
                      SHUFFLE.reply(),
                      SHUFFLE.proof())),
              clock);
    } else if (elapsedMs >= expiryMs) {
      for (TrusteeId replica : getMembers(Role.REPLICA).subList(0, 5)) {
        cascade = cascade.withOverdue(replica, lease.number(), clock);
      }
      readyTimesMs.put(lease.holder(), clock.timeMs() + strategy.laterReadyDelayMs());
    }
  }

  private void postVerdictsIfDue(Review<ShuffleMessage> review) {
    if (clock.timeMs() >= review.entry().timeMs() + VERDICT_MS) {
      Optional<String> failedCheck =
          getStrategy(review.getAuthor()).isValid() ? Optional.empty() : Optional.of("test.check");
      for (TrusteeId replica : getMembers(Role.REPLICA).subList(0, 3)) {
        cascade =
            cascade.withVerdict(createEntry(replica, review.createVerdict(failedCheck)), clock);
      }
    }
  }

  private <M> Logged<M> createEntry(TrusteeId author, M message) {
    return new Logged<>(author, message, 0, Hash.compute(), clock.timeMs());
  }

  private Strategy getStrategy(TrusteeId trustee) {
    return colluders.getOrDefault(trustee, HONEST);
  }

  private static List<TrusteeId> getMembers(Role role) {
    return ELECTION.getManifest().getCommittee(role).getMembers();
  }
}
