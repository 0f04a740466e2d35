package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.testing.TestTimeouts;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.TrusteeOptions;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;

/**
 * Runs real trustees on an in-memory board: 4 replicas, of which 2 decrypt, and 4 mixers, of which
 * 3 deal, shuffle and decrypt. No timeout expires unless a test advances the board's clock.
 */
abstract class TrusteeFixture {
  static final List<TrusteeId> MIXERS = Committee.ofMixers(4).getMembers();
  static final List<TrusteeId> REPLICAS = Committee.ofReplicas(4).getMembers();
  static final int BALLOT_COUNT = 11;
  static final long BOARD_TIMEOUT_MS = 100_000;
  static final TestElection ELECTION =
      new TestElection(
          4,
          4,
          13,
          builder ->
              builder.setTimeouts(
                  TestTimeouts.create(BOARD_TIMEOUT_MS, BOARD_TIMEOUT_MS, BOARD_TIMEOUT_MS)));
  static final Manifest MANIFEST = ELECTION.getManifest();

  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path rootDirectory;

  TestElection election = ELECTION;
  InMemoryBoard board = new InMemoryBoard(ELECTION);
  LongSupplier extensionClockMs = OverdueDuty::readClockMs;
  final Map<TrusteeId, Trustee> trustees = new HashMap<>();
  final Map<TrusteeId, Boolean> shareChecks = new ConcurrentHashMap<>();
  final Map<TrusteeId, MixerExtensions> mixerExtensions = new HashMap<>();
  final Set<TrusteeId> slowMixers = ConcurrentHashMap.newKeySet();
  private final Map<TrusteeId, Interceptor> interceptors = new HashMap<>();

  @AfterEach
  void stopTrustees() {
    trustees.values().forEach(Trustee::close);
  }

  void selectRules(RuleSettings settings) {
    election =
        new TestElection(
            4,
            4,
            13,
            builder -> builder.setTimeouts(MANIFEST.getTimeouts()).setRuleSettings(settings));
    board = new InMemoryBoard(election);
  }

  Interceptor getInterceptor(TrusteeId trustee) {
    return interceptors.computeIfAbsent(trustee, _ -> new Interceptor());
  }

  Path getDirectory(TrusteeId trustee) {
    return rootDirectory.resolve(trustee.toString());
  }

  Cascade getCascade() {
    return board.getSnapshot().cascade().orElseThrow();
  }

  Ceremony getMixerCeremony() {
    return board.getSnapshot().mixerCeremony();
  }

  Trustee startInstance(TrusteeId trustee, Path directory, Interceptor interceptor)
      throws IOException {
    LocalBoard localBoard = board.connectTrustee(trustee);
    MixerExtensions extensions = new MixerExtensions(election.getManifest(), extensionClockMs);
    mixerExtensions.put(trustee, extensions);
    LeasePolicy policy =
        new LeasePolicy(election.getManifest(), extensions, OverdueDuty::readClockMs);
    Function<DutyContext, Map<String, Duty>> duties =
        trustee.isMixer()
            ? _ -> Map.of()
            : context ->
                ReplicaDuties.createDuties(
                    context,
                    localBoard,
                    policy,
                    isComplete -> shareChecks.put(trustee, isComplete));
    return Trustee.start(
        new TrusteeOptions(
            election.getManifest(),
            election.getKey(trustee),
            directory,
            interceptor.toDecorator(),
            duties,
            trustee.isMixer() ? _ -> true : policy::mayReplaceMixers,
            policy::isLeaseSuspended,
            () -> slowMixers.contains(trustee)),
        localBoard);
  }

  void startTrustee(TrusteeId trustee) throws IOException {
    trustees.put(trustee, startInstance(trustee, getDirectory(trustee), getInterceptor(trustee)));
  }

  void startTrusteesExcept(TrusteeId... absentTrustees) throws IOException {
    for (TrusteeId trustee : MANIFEST.getTrustees()) {
      if (!List.of(absentTrustees).contains(trustee)) {
        startTrustee(trustee);
      }
    }
  }

  void stopTrustee(TrusteeId trustee) {
    trustees.remove(trustee).close();
  }

  void sendHeartbeat(TrusteeId mixer) {
    REPLICAS.forEach(replica -> mixerExtensions.get(replica).recordHeartbeat(mixer));
  }

  void expireTimeout() {
    board.updateLog(driver -> driver.advanceUptime(BOARD_TIMEOUT_MS));
  }

  void expireTimeoutsUntilResult() throws InterruptedException {
    for (int round = 0; round < 20 && board.getSnapshot().getOutcome().isEmpty(); round++) {
      expireTimeout();
      awaitNextViews();
    }
  }

  /** Runs the election until the board has accepted a false shuffle of the last mixer. */
  void sealFalseShuffle() throws IOException, InterruptedException {
    Interceptor cheater = getInterceptor(MIXERS.getLast());
    cheater.inputFault = list -> new CiphertextList(list.first(), list.first());
    cheater.isWithheld = ReadyMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    REPLICAS.forEach(this::stopTrustee);
    cheater.isWithheld = _ -> false;
    waitUntil(() -> getCascade().getPendingShuffle().isPresent());

    board.updateLog(
        driver -> driver.decideReview(getCascade().getPendingShuffle().orElseThrow(), true));

    assertThat(getCascade().getSealedListHash()).isPresent();
  }

  /** Ends both steps of the mixers' ceremony at its floor. */
  void completeCeremonyWithThreeMixers() throws InterruptedException {
    waitUntil(() -> getMixerCeremony().getDeals().size() == 3);
    expireTimeout();
    waitUntil(() -> getMixerCeremony().getConfirmers().size() == 3);
    expireTimeout();
  }

  void awaitPrecomputation() throws InterruptedException {
    waitUntil(() -> board.getSnapshot().getElectionKey().isPresent());
    awaitNextViews();
    waitUntil(
        () ->
            trustees.values().stream()
                .allMatch(trustee -> trustee.getStatus().precomputationFinished()));
  }

  /** Waits until every running trustee has seen several more ticks. */
  void awaitNextViews() throws InterruptedException {
    long logSize = board.getSnapshot().logSize() + 5;
    waitUntil(
        () ->
            trustees.values().stream()
                .allMatch(trustee -> trustee.getStatus().logSize() >= logSize));
  }

  /** Casts 4 blank, 4 yes and 3 no ballots, one of them a revote, and closes polls. */
  void runVoting() throws InterruptedException {
    awaitPrecomputation();
    board.updateLog(
        driver -> {
          driver.openPolls();
          driver.castBallot(0, 2);
          IntStream.range(0, BALLOT_COUNT).forEach(index -> driver.castBallot(index, index % 3));
          driver.closePolls();
        });
  }

  /** Waits for the result, audits the board, and checks the tally of {@link #runVoting}. */
  TranscriptReport awaitCorrectResult() throws InterruptedException {
    waitUntil(() -> board.getSnapshot().getOutcome().isPresent());
    TranscriptReport report =
        new TranscriptVerifier(election.getManifest(), board::openBlob)
            .verifyTranscript(board.getSnapshot());
    assertThat(report.tally())
        .contains(new Tally(BALLOT_COUNT, 0, List.of(new QuestionTally(List.of(4L, 3L), 4))));
    assertThat(trustees.values())
        .allSatisfy(trustee -> assertThat(trustee.getStatus().alarm()).isNull());
    return report;
  }

  ShuffleMessage awaitShuffleMessage(Interceptor recorder) throws InterruptedException {
    waitUntil(() -> !recorder.getMessages(ShuffleMessage.class).isEmpty());
    return recorder.getMessages(ShuffleMessage.class).getFirst();
  }

  /** Waits for the alarm of {@code trustee} and returns the name of the failed check. */
  String awaitAlarm(TrusteeId trustee) throws InterruptedException {
    CompletableFuture<Void> termination = trustees.get(trustee).getTermination();
    waitUntil(termination::isDone);
    return ((VerificationException) termination.exceptionNow()).getCheckName();
  }

  /** Appends ticks of one millisecond until {@code condition} holds. */
  void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("timeout; the board reports " + board.getSnapshot().getWaiting());
      }
      board.updateLog(driver -> driver.advanceUptime(1));
      Thread.sleep(25);
    }
  }
}
