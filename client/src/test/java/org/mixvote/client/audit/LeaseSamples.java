package org.mixvote.client.audit;

import static org.mixvote.client.audit.TurnSamples.acceptCommitment;
import static org.mixvote.client.audit.TurnSamples.createReady;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;

/** Logs that break a rule by which manifest version 2 grants and ends leases. */
final class LeaseSamples {
  private static final long GRACE_MS = Timeouts.DEFAULT.graceMs();
  private static final TrusteeId FIRST_MIXER = ofMixer(0);

  private LeaseSamples() {}

  static List<Sample> listInvalidSamples() {
    OverdueMessage overdue = new OverdueMessage(0);
    return List.of(
        startLeased(
            "repeated-overdue",
            run -> {
              run.driver.postMessage(ofReplica(0), overdue);
              run.insertMessage(ofReplica(0), overdue);
            },
            "entry.duplicate"),
        startLeased(
            "overdue-after-shuffle",
            run -> {
              postShuffle(run);
              run.insertMessage(ofReplica(0), overdue);
            },
            "entry.obsolete"),
        startLeased(
            "expiry-without-quorum",
            run -> {
              run.trustees.acquireLease(ofMixer(1));
              run.driver.expireLease();
              run.omitLastEntry();
              postShuffle(run);
            },
            "entry.premature"),
        startLeased(
            "waiver-in-second-ready",
            run -> {
              run.driver.expireLease();
              run.insertMessage(FIRST_MIXER, createReady(run, FIRST_MIXER, true, 2));
            },
            "entry.invalid_content"),
        startLeased(
            "waiver-by-replica",
            run -> {
              acceptCommitment(run, ofReplica(0));
              run.insertMessage(ofReplica(0), createReady(run, ofReplica(0), true, 1));
            },
            "entry.invalid_content"),
        startLeased(
            "fifth-undecided-shuffle", LeaseSamples::exceedUndecidedLimit, "entry.premature"),
        startLeased(
            "replica-shuffle-within-grace", LeaseSamples::shuffleWithinGrace, "entry.premature"),
        startLeased(
            "ready-at-undecided-floor",
            LeaseSamples::requestThirdTurnAtUndecidedFloor,
            "entry.premature"),
        startLeased(
            "shuffle-repeated-before-voiding",
            run -> run.insertMessage(ofMixer(1), copyShuffle(postVoidableShuffle(run), 2)),
            "entry.premature"),
        startLeased(
            "shuffle-of-voided-lease",
            run -> run.insertMessage(ofMixer(1), voidShuffle(run)),
            "entry.obsolete"),
        startLeased(
            "second-shuffle-of-voided-input",
            run -> {
              ShuffleMessage voided = voidShuffle(run);
              ShuffleMessage other =
                  run.driver.getCascade().findShuffle(ofMixer(2)).orElseThrow().getMessage();
              run.insertMessage(
                  ofMixer(1),
                  new ShuffleMessage(
                      run.driver.getLease().attempt(),
                      voided.inputHash(),
                      other.output(),
                      voided.reply(),
                      voided.proof()));
            },
            "entry.invalid_content"));
  }

  private static void exceedUndecidedLimit(SampleElection run) {
    reachFloorUndecided(run);
    run.driver.advanceUptime(GRACE_MS);
    run.trustees.acquireLease(ofReplica(0));
    run.trustees.acquireLease(ofReplica(1));
    insertSuccessor(run, ofReplica(1), postShuffle(run));
  }

  /** Mixer 3 is dispensable, but an expiry has restarted the grace of mixer 0. */
  private static void shuffleWithinGrace(SampleElection run) {
    run.trustees.acquireLease(ofMixer(1));
    run.driver.expireLease();
    ShuffleMessage last = postShuffle(run);
    run.driver.advanceUptime(GRACE_MS - 1);
    run.trustees.acquireLease(ofReplica(0));
    insertSuccessor(run, ofReplica(0), last);
  }

  /** A rejection could still undo the floor, so the refusal is not permanent. */
  private static void requestThirdTurnAtUndecidedFloor(SampleElection run) {
    reachFloorUndecided(run);
    run.driver.advanceUptime(GRACE_MS + 1);
    run.trustees.acquireLease(ofMixer(3));
    run.driver.expireLease();
    run.insertMessage(ofMixer(3), createReady(run, ofMixer(3), false, 2));
  }

  private static void reachFloorUndecided(SampleElection run) {
    postShuffle(run);
    for (int index = 1; index < 3; index++) {
      run.trustees.acquireLease(ofMixer(index));
      postShuffle(run);
    }
  }

  private static ShuffleMessage postVoidableShuffle(SampleElection run) {
    postShuffle(run);
    run.trustees.acquireLease(ofMixer(1));
    return postShuffle(run);
  }

  /**
   * Voids the shuffle of mixer 1. Mixer 2 logs the rejected output, so that input is leased again.
   */
  private static ShuffleMessage voidShuffle(SampleElection run) {
    ShuffleMessage voided = postVoidableShuffle(run);
    Review<ShuffleMessage> first = run.driver.getCascade().getShuffles().getFirst();
    run.trustees.acquireLease(ofMixer(2));
    run.driver.decideReview(first, false);
    run.driver.expireLease();
    run.driver.postMessage(ofMixer(2), copyShuffle(first.getMessage(), 2));
    run.driver.postMessage(ofMixer(1), createReady(run, ofMixer(1), false, 2));
    return voided;
  }

  private static ShuffleMessage copyShuffle(ShuffleMessage shuffle, int attempt) {
    return new ShuffleMessage(
        attempt, shuffle.inputHash(), shuffle.output(), shuffle.reply(), shuffle.proof());
  }

  private static void insertSuccessor(SampleElection run, TrusteeId author, ShuffleMessage last) {
    run.insertMessage(
        author,
        new ShuffleMessage(1, last.getOutputHash(), last.output(), last.reply(), last.proof()));
  }

  private static ShuffleMessage postShuffle(SampleElection run) {
    ShuffleMessage shuffle = run.trustees.createShuffle(UnaryOperator.identity());
    run.driver.postMessage(run.driver.getLease().holder(), shuffle);
    return shuffle;
  }

  /** Runs {@code script} under the first lease, and ends the log there. */
  private static Sample startLeased(
      String name, Consumer<SampleElection> script, String checkName) {
    return Sample.of(
        name,
        run -> {
          run.finishCasting();
          run.trustees.acquireLease(FIRST_MIXER);
          script.accept(run);
        },
        checkName);
  }
}
