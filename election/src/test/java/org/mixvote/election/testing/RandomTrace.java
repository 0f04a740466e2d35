package org.mixvote.election.testing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.tlog.entry.Tick;

/**
 * Offers random, correctly signed entries to the state of a random election, from the ceremony to
 * the decryption shares. Other implementations of the state rules must decide each one alike. Bulk
 * proofs are placeholders.
 */
public final class RandomTrace {
  /** An offered entry; without a {@code rejection}, it was appended. */
  @SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
  public record Step(byte[] entry, Optional<RejectionCode> rejection) {}

  /** Every duration is a small multiple of this, so that ticks reach each boundary exactly. */
  private static final long TIME_UNIT_MS = 10_000;

  private static final int REPLICA_COUNT = 4;
  private static final int MIXER_COUNT = 5;
  private static final int ROLL_SIZE = 2;

  private final Random random;
  private final int version;
  private final TestElection election;
  private final ElectionDriver driver;
  private final PlaceholderMessages placeholders;
  private final List<TrusteeId> trustees;
  private final List<Step> steps = new ArrayList<>();

  /** The trustees that skip most of their steps in the current phase. */
  private List<TrusteeId> slowTrustees = List.of();

  /** Runs a trace of manifest version {@code seed % 3 + 1}. */
  public RandomTrace(int seed) {
    this(seed, seed % 3 + 1);
  }

  /** Version 4 has revocations and court orders, and for two of three seeds no commitments. */
  public RandomTrace(int seed, int version) {
    this.version = version;
    random = new Random(new SplittableRandom(seed).nextLong());
    election =
        new TestElection(
            REPLICA_COUNT, MIXER_COUNT, ROLL_SIZE, builder -> drawSettings(builder, version, seed));
    driver = new ElectionDriver(election);
    placeholders = new PlaceholderMessages(election);
    trustees = election.getManifest().getTrustees();
    steps.add(new Step(election.getFirstTick().toEntry(), Optional.empty()));

    offerTick(getSchedule().openingTimeMs() - 20 * TIME_UNIT_MS);
    runPhase(
        400,
        snapshot -> snapshot.getElectionKey().isPresent(),
        this::offerDeal,
        this::offerConfirmation,
        this::offerConfirmation,
        this::offerComplaint,
        this::offerVerifiableShare);
    offerTick(Math.max(getTimeMs(), getSchedule().closingTimeMs() - 8 * TIME_UNIT_MS));
    offerBallot();
    runPhase(
        100,
        snapshot -> snapshot.schedule().hasClosed(),
        this::offerBallot,
        this::offerScheduleChange,
        this::offerCommitment,
        this::offerVerdict,
        this::offerComplaint);
    runPhase(
        500,
        snapshot -> snapshot.cascade().isEmpty() || snapshot.getSealedListHash().isPresent(),
        this::offerCommitment,
        this::offerReady,
        this::offerReady,
        this::offerShuffle,
        this::offerVerdict,
        this::offerVerdict,
        this::offerOverdue);
    runPhase(10, _ -> false, this::offerScheduleChange, this::offerDecryptionShare);
  }

  public TestElection getElection() {
    return election;
  }

  public List<Step> getSteps() {
    return List.copyOf(steps);
  }

  private ManifestBuilder drawSettings(ManifestBuilder builder, int version, int seed) {
    boolean hasCommitments = version < 4 || seed % 3 == 2;
    RuleSettings defaults =
        switch (version) {
          case 1, 2 -> TestElection.RULE_SETTINGS;
          case 3 -> TestElection.VERSION_3_RULE_SETTINGS;
          default ->
              hasCommitments
                  ? TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS
                  : TestElection.VERSION_4_RULE_SETTINGS;
        };
    RuleSettings settings =
        defaults
            .withKeyDeadline(TestElection.OPENING_TIME.minus(Duration.ofMillis(drawDurationMs(20))))
            .withSuspensionWindowMs(drawDurationMs(15))
            .withCascade(
                new CascadeSettings(
                    TIME_UNIT_MS,
                    TIME_UNIT_MS,
                    drawDurationMs(40),
                    random.nextBoolean() || !hasCommitments ? 0 : drawDurationMs(4)));
    if (random.nextBoolean()) {
      settings =
          settings.withEmbargoTime(
              TestElection.CLOSING_TIME.plus(Duration.ofMillis(drawDurationMs(60))));
    }
    return builder
        .setMinimumBallotCount(1)
        .setRehearsal(random.nextInt(4) == 0)
        .setTimeouts(
            TestTimeouts.create(
                drawDurationMs(3), Timeouts.DEFAULT.leaseBaseMs(), drawDurationMs(12)))
        .setRuleSettings(version == 1 ? null : settings);
  }

  /** Runs {@code actions} with random weights, and for 10 more steps once {@code isFinished}. */
  private void runPhase(
      int maximumStepCount, Predicate<ElectionSnapshot> isFinished, Runnable... actions) {
    slowTrustees = List.of(drawElement(trustees), drawElement(trustees));
    List<Runnable> weightedActions = new ArrayList<>(Collections.nCopies(2, this::offerNextTick));
    weightedActions.add(() -> offerEntry(drawElement(steps).entry()));
    if (version >= 4) {
      weightedActions.add(this::offerCourtOrder);
    }
    for (Runnable action : actions) {
      weightedActions.addAll(Collections.nCopies(1 << random.nextInt(4), action));
    }
    for (int count = 0;
        count < maximumStepCount && !isFinished.test(driver.getSnapshot());
        count++) {
      drawElement(weightedActions).run();
    }
    IntStream.range(0, 10).forEach(_ -> drawElement(weightedActions).run());
  }

  private void offerNextTick() {
    // Four units are the outage threshold.
    offerTick(
        getTimeMs() + TIME_UNIT_MS * drawElement(List.of(0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 4, 5)));
  }

  private void offerDeal() {
    TrusteeId dealer = drawTrustee();
    if (getCeremony(dealer).canDeal(dealer.index()) || drawRareEvent()) {
      boolean isCheating = dealer.index() == 0 && random.nextBoolean();
      offerMessage(
          dealer,
          isCheating ? election.createCheatingDeal(dealer, 1) : election.createDeal(dealer));
    }
  }

  private void offerConfirmation() {
    TrusteeId author = drawTrustee();
    if (getCeremony(author).canConfirm(author.index()) || drawRareEvent()) {
      ConfirmationMessage message = getCeremony(author).createConfirmation();
      offerMessage(
          author,
          new ConfirmationMessage(perturbCounter(message.round()), message.dealerSetHash()));
    }
  }

  private void offerComplaint() {
    TrusteeId author = drawTrustee();
    Deal deal = getCeremony(author).getDeals().get(0);
    if (deal != null && random.nextInt(4) == 0) {
      offerMessage(author, election.createComplaint(author, 0, deal));
    }
  }

  private void offerVerifiableShare() {
    TrusteeId dealer = drawTrustee();
    List<Integer> recipients = getCeremony(dealer).listDueRecipients(dealer.index());
    if (!recipients.isEmpty() || random.nextInt(30) == 0) {
      int index = recipients.isEmpty() ? random.nextInt(REPLICA_COUNT) : drawElement(recipients);
      offerMessage(
          dealer,
          dealer.index() == 0 && random.nextBoolean()
              ? election.createCorrectedShare(dealer, index)
              : election.createVerifiableShare(dealer, index));
    }
  }

  private void offerBallot() {
    if (getSchedule().hasOpened()) {
      offerEntry(driver.createBallot(random.nextInt(ROLL_SIZE), 1).toEntry());
    }
  }

  private void offerScheduleChange() {
    Schedule schedule = getSchedule();
    long offsetMs = random.nextInt(-1, 3) * TIME_UNIT_MS;
    ElectionEntry entry =
        switch (random.nextInt(4)) {
          case 0 ->
              election.signReschedule(
                  new Reschedule(
                      perturbCounter(schedule.rescheduleCount()),
                      schedule.openingTimeMs() + (drawRareEvent() ? 1 : 0),
                      drawElement(List.of(schedule.closingTimeMs(), getTimeMs())) + offsetMs));
          case 1 ->
              election.signEmbargoExtension(
                  drawElement(
                          List.of(Math.max(schedule.embargoTimeMs(), TIME_UNIT_MS), getTimeMs()))
                      + offsetMs);
          default ->
              election.signCloseConfirmation(
                  schedule.suspendedTimeMs().orElse(getTimeMs()) + offsetMs);
        };
    offerEntry(entry.toEntry());
  }

  /** Roll index 0 is never revoked, and cancellations are rare, so that most traces mix. */
  private void offerCourtOrder() {
    Schedule schedule = getSchedule();
    long offsetMs = random.nextInt(-1, 3) * TIME_UNIT_MS;
    if (random.nextInt(driver.getSnapshot().getSealedListHash().isPresent() ? 2 : 100) == 0) {
      offerEntry(election.signCancellation("Ruling " + steps.size()).toEntry());
      return;
    }
    ElectionEntry entry =
        switch (random.nextInt(6)) {
          case 0 ->
              election.createRevocation(
                  1, perturbCounter(0), drawElement(List.of(RevocationReason.values())));
          case 1 -> election.createReissue(1, 0, 1);
          case 2, 3 -> election.signEmbargoExtension(getTimeMs() + 2 * offsetMs);
          default ->
              election.signReschedule(
                  new Reschedule(
                      schedule.rescheduleCount(),
                      schedule.openingTimeMs() + offsetMs,
                      schedule.closingTimeMs() + TIME_UNIT_MS));
        };
    offerEntry(entry.toEntry());
  }

  private void offerCommitment() {
    TrusteeId author = drawTrustee();
    if (driver.getSnapshot().findCommitment(author).isEmpty() || drawRareEvent()) {
      offerMessage(author, placeholders.createCommitment(author));
    }
  }

  private void offerReady() {
    TrusteeId author = drawTrustee();
    long expiryCount =
        listLeases().stream()
            .filter(record -> record.hasExpired() && record.lease().holder().equals(author))
            .count();
    offerMessage(
        author,
        new ReadyMessage(
            drawRareEvent(),
            1 + perturbCounter((int) expiryCount),
            placeholders
                .createReady(drawRareEvent() && expiryCount > 0 ? drawTrustee() : author, 1)
                .keepList()));
  }

  private void offerShuffle() {
    if (listLeases().isEmpty()) {
      return;
    }
    Lease lease = (drawRareEvent() ? drawElement(listLeases()) : listLeases().getLast()).lease();
    int ballotCount = driver.getSnapshot().turnout().voterCount();
    ShuffleMessage shuffle =
        drawRareEvent()
            ? placeholders.createShuffle(
                lease, ballotCount, PlaceholderMessages.hashName("another output"))
            : placeholders.createShuffle(lease, ballotCount);
    offerMessage(
        drawRareEvent() ? drawTrustee() : lease.holder(),
        new ShuffleMessage(
            1 + perturbCounter(shuffle.attempt() - 1),
            shuffle.inputHash(),
            shuffle.output(),
            shuffle.reply(),
            shuffle.proof()));
  }

  private void offerVerdict() {
    List<Review<?>> reviews = new ArrayList<>(driver.getSnapshot().commitments().values());
    // Verdicts on shuffles pause at times, so that undecided shuffles reach their limit.
    if (driver.getSnapshot().cascade().isPresent() && steps.size() / 100 % 2 == 0) {
      reviews.addAll(driver.getCascade().getShuffles());
      reviews.addAll(driver.getCascade().getVoidedReviews());
    }
    if (!drawRareEvent()) {
      reviews.removeIf(review -> !review.isPending());
    }
    if (!reviews.isEmpty()) {
      Review<?> review = drawElement(reviews);
      boolean isRejection = random.nextInt(review.getAuthor().index() == 2 ? 2 : 12) == 0;
      offerMessage(
          drawJudge(),
          review.createVerdict(isRejection ? Optional.of("test.check") : Optional.empty()));
    }
  }

  private void offerOverdue() {
    offerMessage(drawJudge(), new OverdueMessage(perturbCounter(listLeases().size() - 1)));
  }

  private void offerDecryptionShare() {
    TrusteeId author = drawTrustee();
    if (driver.getSnapshot().cascade().isPresent()) {
      offerMessage(
          author,
          placeholders.createShare(
              author, driver.getCascade().getCurrentListHash(), driver.getSnapshot().getShards()));
    }
  }

  private void offerTick(long timeMs) {
    offerEntry(new Tick(timeMs).toEntry());
  }

  private void offerMessage(TrusteeId author, TrusteeMessage message) {
    offerEntry(election.signEntry(author, message));
  }

  private void offerEntry(byte[] entry) {
    Optional<RejectionCode> rejection =
        driver.getState().beginSpeculation().tryAppend(entry).map(Rejection::code);
    steps.add(new Step(entry, rejection));
    if (rejection.isEmpty()) {
      driver.appendEntry(entry);
    }
  }

  private TrusteeId drawTrustee() {
    TrusteeId trustee = drawElement(trustees);
    return slowTrustees.contains(trustee) && !drawRareEvent() ? drawTrustee() : trustee;
  }

  private TrusteeId drawJudge() {
    return drawRareEvent() ? drawTrustee() : TrusteeId.ofReplica(random.nextInt(REPLICA_COUNT));
  }

  private int perturbCounter(int value) {
    return Math.max(0, value + (drawRareEvent() ? drawElement(List.of(-1, 1)) : 0));
  }

  private boolean drawRareEvent() {
    return random.nextInt(8) == 0;
  }

  private long drawDurationMs(int maximumUnitCount) {
    return TIME_UNIT_MS * (1 + random.nextInt(maximumUnitCount));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private List<LeaseRecord> listLeases() {
    return driver.getSnapshot().cascade().map(Cascade::getLeaseHistory).orElse(List.of());
  }

  private Ceremony getCeremony(TrusteeId member) {
    return driver.getSnapshot().getCeremony(member.role());
  }

  private Schedule getSchedule() {
    return driver.getSnapshot().schedule();
  }

  private long getTimeMs() {
    return driver.getSnapshot().clock().timeMs();
  }
}
