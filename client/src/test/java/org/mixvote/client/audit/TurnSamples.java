package org.mixvote.client.audit;

import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;

/** Samples for waivers, the grace, the deadline, the commitment cut-off and voided steps. */
final class TurnSamples {
  private static final long DEADLINE_MS = 420_000;
  private static final long GRACE_MS = Timeouts.DEFAULT.graceMs();
  private static final TrusteeId LAST_MIXER = ofMixer(3);

  private TurnSamples() {}

  static ManifestBuilder applyDefaults(ManifestBuilder builder) {
    return builder.setRuleSettings(
        TestElection.RULE_SETTINGS.withCascade(
            new CascadeSettings(13_000, 19_000, DEADLINE_MS, SampleElection.ROLL_SIZE)));
  }

  static List<Sample> listInvalidSamples() {
    return List.of(
        Sample.ofStart(
            "verdict-on-voided-shuffle",
            run -> {
              runVoidedSteps(run);
              Logged<ShuffleMessage> voided =
                  run.driver.getCascade().getVoidedShuffles().getFirst();
              run.insertMessage(
                  ofReplica(3),
                  Review.createPending(VerdictSubject.SHUFFLE, voided)
                      .createVerdict(Optional.empty()));
            },
            "entry.obsolete"),
        startAtFloor(
                "commitment-after-cut-off",
                run -> run.insertMessage(LAST_MIXER, run.trustees.createCommitment(LAST_MIXER)),
                "entry.premature")
            .withSettings(TurnSamples::applyDefaults),
        startAtFloor(
            "ready-after-deadline",
            run -> {
              acceptCommitment(run, LAST_MIXER);
              run.driver.advanceUptime(TestElection.RULE_SETTINGS.cascade().deadlineMs() + 1);
              run.insertMessage(LAST_MIXER, createReady(run, LAST_MIXER, false, 1));
            },
            "entry.limit_reached"),
        startAtFloor(
            "second-ready-after-late-ready",
            run -> {
              run.driver.advanceUptime(GRACE_MS + 1);
              run.trustees.acquireLease(LAST_MIXER);
              run.driver.expireLease();
              run.insertMessage(LAST_MIXER, createReady(run, LAST_MIXER, false, 2));
            },
            "entry.limit_reached"),
        startAtFloor(
                "waiver-in-version-1",
                run -> {
                  acceptCommitment(run, LAST_MIXER);
                  run.insertMessage(LAST_MIXER, createReady(run, LAST_MIXER, true, 1));
                },
                "entry.invalid_content")
            .withSettings(builder -> builder.setRuleSettings(null)),
        startAtFloor(
                "overdue-in-version-1",
                run -> {
                  run.trustees.acquireLease(LAST_MIXER);
                  run.insertMessage(ofReplica(0), new OverdueMessage(3));
                },
                "entry.unauthorized")
            .withSettings(builder -> builder.setRuleSettings(null)));
  }

  /**
   * Mixer 0 waives, so it follows mixer 2, and misses its turn. That reopens the commitments for
   * mixer 3, whose turn starts after the deadline because the floor needs it.
   */
  static void runWaivedAndLateTurns(SampleElection run) {
    run.finishCasting();
    run.trustees.acquireLease(ofMixer(1));
    acceptCommitment(run, ofMixer(0));
    run.driver.postMessage(ofMixer(0), createReady(run, ofMixer(0), true, 1));
    run.trustees.acquireLease(ofMixer(2));
    for (int leaseNumber = 0; leaseNumber < 2; leaseNumber++) {
      run.driver.postMessage(ofReplica(2 * leaseNumber), new OverdueMessage(leaseNumber));
      run.driver.postMessage(ofReplica(2 * leaseNumber + 1), new OverdueMessage(leaseNumber));
      run.driver.advanceUptime(DEADLINE_MS / 2);
      run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
    }
    run.driver.expireLease();
    run.runHonestStep(LAST_MIXER);
  }

  /**
   * Mixer 0 logs a list that does not decode, mixer 1 claims to shuffle it, and mixer 2 cheats.
   * Both later steps are voided and then repeated honestly. Only mixer 2's proof can be judged.
   */
  static void runVoidedSteps(SampleElection run) {
    List<Review<ShuffleMessage>> reviews = postVoidableSteps(run, ProvingTrustees::dropFirstBallot);
    run.driver.decideReview(reviews.getLast(), true);
    voidAndRepeatSteps(run, reviews);
  }

  /** Replica 2 accepts the shuffle of a malformed input, and replica 3 rejects a valid one. */
  static void judgeVoidedSteps(SampleElection run) {
    List<Review<ShuffleMessage>> reviews = postVoidableSteps(run, UnaryOperator.identity());
    Optional<String> failedCheck = Optional.of("test.check");
    run.driver.postMessage(ofReplica(1), reviews.get(1).createVerdict(failedCheck));
    run.driver.postMessage(ofReplica(2), reviews.get(1).createVerdict(Optional.empty()));
    run.driver.postMessage(ofReplica(1), reviews.get(2).createVerdict(Optional.empty()));
    run.driver.postMessage(ofReplica(3), reviews.get(2).createVerdict(failedCheck));
    voidAndRepeatSteps(run, reviews);
  }

  /** Mixer 0 posts a malformed list, mixer 1 a shuffle of it, and mixer 2 a false one. */
  static void postUndecidedSteps(SampleElection run) {
    postVoidableSteps(run, ProvingTrustees::dropFirstBallot);
  }

  private static List<Review<ShuffleMessage>> postVoidableSteps(
      SampleElection run, UnaryOperator<CiphertextList> lastSubstitution) {
    run.finishCasting();
    IntStream.range(0, 3).forEach(index -> run.trustees.acquireLease(ofMixer(index)));
    ShuffleMessage valid = run.trustees.createShuffle(UnaryOperator.identity());
    byte[] points = new byte[valid.output().reference().recordCount() * Point.BYTE_COUNT];
    points[0] = 7;
    Blob blob = MemoryBlob.of(Point.BYTE_COUNT, points);
    StoredBlob malformed =
        run.trustees.storeRecords(BlobRecords.open(_ -> blob, blob.getReference()));
    run.driver.postMessage(
        ofMixer(0),
        new ShuffleMessage(1, valid.inputHash(), malformed, valid.reply(), valid.proof()));
    run.driver.postMessage(
        ofMixer(1),
        new ShuffleMessage(
            1, malformed.reference().id(), valid.output(), valid.reply(), valid.proof()));
    run.driver.postMessage(ofMixer(2), run.trustees.createShuffle(lastSubstitution));
    return run.driver.getCascade().getShuffles();
  }

  private static void voidAndRepeatSteps(SampleElection run, List<Review<ShuffleMessage>> reviews) {
    run.driver.decideReview(reviews.getFirst(), false);
    for (int count = 0; count < 2; count++) {
      run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
    }
  }

  /** Runs {@code script} once all mixers but the last have shuffled. */
  private static Sample startAtFloor(
      String name, Consumer<SampleElection> script, String checkName) {
    return Sample.ofStart(
        name,
        run -> {
          run.finishCasting();
          run.trustees.runHonestSteps(0, 3);
          script.accept(run);
          if (run.driver.getCascade().getLease().isPresent()) {
            run.driver.expireLease();
          }
          run.driver.advanceUptime(GRACE_MS);
          run.runHonestStep(ofReplica(0));
          run.runHonestStep(ofReplica(1));
        },
        checkName);
  }

  static void acceptCommitment(SampleElection run, TrusteeId author) {
    run.trustees.decideCommitment(author, run.trustees.createCommitment(author), true);
  }

  static ReadyMessage createReady(
      SampleElection run, TrusteeId author, boolean hasWaiver, int attempt) {
    return new ReadyMessage(
        hasWaiver,
        attempt,
        Optional.of(run.trustees.storeRecords(run.trustees.createKeepList(author))));
  }
}
