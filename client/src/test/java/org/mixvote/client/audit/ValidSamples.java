package org.mixvote.client.audit;

import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.client.audit.SampleElection.createTally;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.math.Point;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.tlog.merkle.MerkleHash;

/** Elections that every verifier must accept. */
final class ValidSamples {
  private ValidSamples() {}

  static List<Sample> listSamples() {
    return List.of(
        Sample.ofStart("honest", _ -> {}),
        ElectionFactsTest.IRREGULAR_SAMPLE,
        Sample.ofStart(
            "several-tiles",
            run ->
                run.driver.advanceUptime(
                    600 * run.election.getManifest().getTimeouts().maximumTickGapMs())),
        Sample.ofStart(
            "revotes-reissue-postponement", ValidSamples::runRevotesReissueAndPostponement),
        Sample.ofStart(
            "ceremony-complaint", ValidSamples::removeCheatingDealer, "mixer 3: dkg.share"),
        Sample.ofStart(
            "rejected-shuffle-expired-leases",
            ValidSamples::runFailingMixers,
            "mixer 0: ccpos.opening",
            "replica 3: verdict.false"),
        Sample.ofStart(
            "rejected-commitment",
            ValidSamples::rejectCopiedCommitment,
            "mixer 1: commitment.authorship"),
        Sample.of(
            "late-complaint-suspensions-marked-ballot",
            RuleSamples::runCurrentRules,
            "replica 3: dkg.share"),
        Sample.of("version-1", RuleSamples::runVersion1Rules, "replica 3: dkg.share")
            .withSettings(builder -> builder.setRuleSettings(null)),
        RuleSamples.createEmbargoSample("extended-embargo", _ -> {}),
        Sample.ofStart(
            "voided-steps",
            TurnSamples::runVoidedSteps,
            "mixer 0: shuffle.encoding",
            "mixer 2: ccpos.opening",
            "replica 0: verdict.false",
            "replica 1: verdict.false"),
        Sample.ofStart(
            "verdicts-on-voided-steps",
            TurnSamples::judgeVoidedSteps,
            "mixer 0: shuffle.encoding",
            "replica 2: verdict.false",
            "replica 3: verdict.false"),
        Sample.ofStart("waived-and-late-turns", TurnSamples::runWaivedAndLateTurns)
            .withSettings(TurnSamples::applyDefaults),
        Sample.of("suspension-timeout", RuleSamples::expireSuspension),
        Sample.of("early-close-of-suspended-rehearsal", RuleSamples::closeSuspendedRehearsal)
            .withSettings(builder -> builder.setRehearsal(true)),
        VerifiableShareSamples.RETURNING_MIXER,
        VerifiableShareSamples.DROPPED_DEAL,
        VerifiableShareSamples.ZERO_SECRETS,
        Sample.ofStart("ceremony-deadline", ValidSamples::endDealingByDeadline),
        Sample.ofStart(
            "undecided-invalid-commitment",
            run -> run.driver.postMessage(ofReplica(3), run.trustees.createCommitment(ofMixer(0))),
            "replica 3: commitment.authorship"),
        Sample.of(
            "accusation-after-result",
            ValidSamples::accuseAfterResult,
            "replica 3: accusation.false"),
        Sample.ofStart("absent-mixer", ValidSamples::runWithoutLastMixer),
        Sample.of(
            "false-shard-refuted-plaintexts",
            ValidSamples::runCheatingDecryption,
            "mixer 1: share.proof",
            "replica 3: accusation.false",
            "mixer 1: aggregate.proof",
            "replica 3: plaintexts.aggregate",
            "replica 3: result.tally"),
        Sample.of(
            "plaintexts-without-aggregate-shares",
            ValidSamples::postPlaintextsBeforeResult,
            "replica 3: plaintexts.mismatch"),
        Sample.of("plaintexts-without-logged-shares", ValidSamples::countWithoutLoggedShares)
            .withSettings(
                builder ->
                    builder.setRuleSettings(TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS)),
        Sample.of("invalid-plaintext", ValidSamples::countInvalidPlaintexts),
        Sample.of("fewer-ballots-than-replicas", ValidSamples::countThreeBallots),
        Sample.of("too-few-ballots", run -> castAndClose(run, 2)),
        Sample.of("never-opened", run -> run.driver.closePolls()));
  }

  private static void runRevotesReissueAndPostponement(SampleElection run) {
    run.driver.openPolls();
    run.driver.castBallot(1, 2, 2);
    run.driver.castBallot(1, 0, 0);
    postAdministrativeEntries(run);
  }

  /** Logs a rejoin nonce, a reissue, a postponement and a tick at the original closing time. */
  static void postAdministrativeEntries(SampleElection run) {
    ElectionDriver driver = run.driver;
    SigningKey key = run.election.getKey(ofReplica(0)).getSigningKey();
    driver.appendEntry(RejoinNonce.sign(run.getElectionId(), 0, Hash.compute(), key).toEntry());
    driver.appendEntry(run.election.createReissue(0, 0, 1));
    Schedule schedule = driver.getSnapshot().schedule();
    driver.appendEntry(
        run.election.signReschedule(
            new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() + 3_600_000)));
    driver.appendTick(schedule.closingTimeMs());
  }

  static void removeCheatingDealer(SampleElection run) {
    DealMessage deal = run.election.createCheatingDeal(ofMixer(3));
    run.driver.postMessage(ofMixer(3), deal);
    run.driver.postMessage(ofMixer(0), run.election.createComplaint(ofMixer(0), 3, deal.deal()));
  }

  /** Mixer 0 cheats, and mixer 1 shuffles in its second attempt, so replicas must shuffle too. */
  private static void runFailingMixers(SampleElection run) {
    ElectionDriver driver = run.driver;
    run.finishCasting();
    run.trustees.acquireLease(ofMixer(0));
    driver.postMessage(ofMixer(0), run.trustees.createShuffle(ProvingTrustees::dropFirstBallot));
    Review<ShuffleMessage> review = driver.getCascade().getPendingShuffle().orElseThrow();
    driver.postMessage(ofReplica(3), review.createVerdict(Optional.empty()));
    driver.decideReview(review, false);
    run.trustees.acquireLease(ofMixer(1));
    TrusteeEntry ready = (TrusteeEntry) ElectionEntry.fromEntry(driver.getLog().getLast());
    driver.expireLease();
    run.runHonestStep(ofMixer(2));
    driver.postMessage(ofMixer(1), new ReadyMessage(2, ready.message().getBlobs().getFirst()));
    run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
    run.runHonestStep(ofMixer(3));
    run.trustees.acquireLease(ofReplica(0));
    driver.expireLease();
  }

  private static void runCheatingDecryption(SampleElection run) {
    cheatInDecryption(run);
    run.trustees.certifyTally(TALLY);
  }

  static void cheatInDecryption(SampleElection run) {
    ProvingTrustees trustees = run.trustees;
    run.finishCascade();
    trustees.postShare(ofMixer(1), run.driver.getCascade().getInput().getHash());
    run.finishShares();
    trustees.postAccusation(ofReplica(0), ofMixer(1), 0);
    trustees.postAccusation(ofReplica(3), ofMixer(2), 3);
    trustees.postPlaintexts(ofReplica(3), 1, SampleElection::encodeCancellingErrors);
    trustees.postAggregateShares(ofMixer(1), ofMixer(3));
    run.answerClaims();
    run.finishDecryption();
    run.driver.postMessage(
        ofReplica(3),
        new ResultMessage(trustees.getSealedListHash(), FalseProofSamples.FALSE_TALLY));
  }

  /** Nobody answers the last two claims, of which only replica 3's is false. */
  private static void postPlaintextsBeforeResult(SampleElection run) {
    run.finishDecryption();
    run.trustees.postPlaintexts(ofReplica(2), 1, RecordCodec::encodePoints);
    run.trustees.postPlaintexts(ofReplica(3), 1, SampleElection::encodeCancellingErrors);
    run.trustees.certifyTally(TALLY);
  }

  private static void countWithoutLoggedShares(SampleElection run) {
    run.finishDecryptionWithoutShares();
    run.trustees.certifyTally(TALLY);
  }

  private static void endDealingByDeadline(SampleElection run) {
    IntStream.range(0, 3)
        .mapToObj(TrusteeId::ofMixer)
        .forEach(dealer -> run.driver.postMessage(dealer, run.election.createDeal(dealer)));
    run.driver.advanceUptime(run.election.getManifest().getTimeouts().ceremonyTimeoutMs());
    run.driver.postMessage(
        ofMixer(0), run.driver.getSnapshot().mixerCeremony().createConfirmation());
  }

  private static void accuseAfterResult(SampleElection run) {
    run.finishElection(TALLY);
    run.trustees.postAccusation(ofReplica(3), ofMixer(2), 0);
  }

  private static void rejectCopiedCommitment(SampleElection run) {
    run.trustees.decideCommitment(ofMixer(1), run.trustees.createCommitment(ofMixer(0)), false);
  }

  private static void runWithoutLastMixer(SampleElection run) {
    run.finishCasting();
    run.trustees.decideCommitment(ofMixer(3), run.trustees.createCommitment(ofMixer(3)), true);
    run.trustees.runHonestSteps(0, 3);
    run.driver.advanceUptime(run.election.getManifest().getTimeouts().graceMs());
  }

  /** One plaintext has a choice out of range. The other replaces a ballot with a reissued key. */
  private static void countInvalidPlaintexts(SampleElection run) {
    ElectionDriver driver = run.driver;
    driver.openPolls();
    BallotContext context = driver.getSnapshot().getBallotContext().orElseThrow();
    Point outOfRange = new AnswerCodec(List.of(3, 3)).encode(List.of(3, 1));
    driver.appendEntry(
        new BallotEntry(
            BallotDraft.encrypt(context, outOfRange)
                .sign(0, run.election.getCredential(0), Optional.empty())));
    Hash replacedHash = MerkleHash.hashLeaf(driver.castBallot(10, 1, 1).toEntry());
    driver.appendEntry(run.election.createReissue(10, 0, 1));
    driver.appendEntry(
        new BallotEntry(
            BallotDraft.encrypt(context, Point.GENERATOR)
                .sign(10, run.election.deriveCredential(10, 1), Optional.of(replacedHash))));
    run.finishElection(new Tally(10, 2, TALLY.questions()));
  }

  private static void countThreeBallots(SampleElection run) {
    castAndClose(run, 3);
    run.finishElection(createTally(0, List.of(0L, 3L, 0L), List.of(3L, 0L, 0L, 0L)));
  }

  private static void castAndClose(SampleElection run, int ballotCount) {
    run.driver.openPolls();
    IntStream.range(0, ballotCount).forEach(index -> run.driver.castBallot(index, 2, 1));
    run.driver.closePolls();
  }
}
