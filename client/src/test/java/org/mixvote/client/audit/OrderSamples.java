package org.mixvote.client.audit;

import static org.mixvote.election.entry.RevocationReason.INELIGIBLE;
import static org.mixvote.election.entry.RevocationReason.PAPER;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

/** Elections of version 4 with revocations and court orders. */
final class OrderSamples {
  private static final long DAY_MS = 86_400_000;
  private static final long EMBARGO_TIME_MS =
      TestElection.CLOSING_TIME.plusDays(3).toInstant().toEpochMilli();
  private static final String REASON = "Arrêt 7/2030: \"nul\" <b>\u202e\\";

  private OrderSamples() {}

  static List<Sample> listValidSamples() {
    return List.of(
        createSample("revocations-delay-imposed-embargo", OrderSamples::obeyOrders),
        createSample("cancelled-before-ceremony", OrderSamples::cancelElection),
        createSample(
            "cancelled-while-suspended",
            run -> {
              run.driver.openPolls();
              run.castBallots();
              run.driver.appendTick(run.driver.getSnapshot().schedule().closingTimeMs());
              cancelElection(run);
            }),
        createSample(
            "cancelled-with-undecided-shuffles",
            run -> {
              TurnSamples.postUndecidedSteps(run);
              cancelElection(run);
            },
            "mixer 0: shuffle.encoding",
            "mixer 2: ccpos.opening"),
        selectBayerGroth(
            createSample(
                "bayer-groth-cancelled-with-undecided-shuffles",
                run -> {
                  TurnSamples.postUndecidedSteps(run);
                  cancelElection(run);
                },
                "mixer 0: zero.left",
                "mixer 2: list.sum")),
        selectBayerGroth(
            createSample(
                "bayer-groth-cancelled-during-a-lease",
                run -> {
                  run.runHonestStep(ofMixer(0));
                  run.trustees.acquireLease(ofMixer(1));
                  cancelElection(run);
                })),
        createSample(
            "cancelled-under-embargo",
            run -> {
              sealUnderEmbargo(run);
              cancelElection(run);
            }));
  }

  static List<Sample> listInvalidSamples() {
    Consumer<SampleElection> revokeVoter =
        run -> {
          run.driver.openPolls();
          run.driver.appendEntry(run.election.createRevocation(0, 0, PAPER));
        };
    Consumer<SampleElection> endEmbargo =
        run -> {
          sealUnderEmbargo(run);
          run.driver.appendTick(EMBARGO_TIME_MS);
        };
    return List.of(
        insertAfter(
            "ballot-after-revocation",
            revokeVoter,
            run -> run.driver.createBallot(0, 1, 1),
            "revoked_index"),
        insertAfter(
            "reissue-after-revocation",
            revokeVoter,
            run -> run.election.createReissue(0, 0, 1),
            "revoked_index"),
        insertAfter(
            "revocation-after-ballot",
            run -> {
              run.driver.openPolls();
              run.driver.castBallot(1, 1, 1);
            },
            run -> run.election.createRevocation(1, 0, INELIGIBLE),
            "already_voted"),
        insertAfter(
            "revocation-after-close",
            SampleElection::finishCasting,
            run -> run.election.createRevocation(0, 0, PAPER),
            "polls_closed"),
        insertAfter(
            "revocation-by-one-registrar",
            _ -> {},
            OrderSamples::signRevocationTwice,
            "invalid_signature"),
        insertAfter(
            "delay-after-opening",
            run -> run.driver.openPolls(),
            run -> signDelay(run, DAY_MS),
            "obsolete"),
        insertAfter(
            "delay-shortens-period", _ -> {}, run -> signDelay(run, DAY_MS - 1), "invalid_content"),
        insertAfter(
            "embargo-after-seal",
            SampleElection::finishCascade,
            run -> run.election.signEmbargoExtension(EMBARGO_TIME_MS),
            "obsolete"),
        insertAfter(
            "cancellation-after-seal",
            SampleElection::finishCascade,
            run -> run.election.signCancellation(REASON),
            "obsolete"),
        insertAfter(
            "cancellation-after-embargo",
            endEmbargo,
            run -> run.election.signCancellation(REASON),
            "obsolete"),
        insertAfter(
            "cancellation-with-other-reason",
            _ -> {},
            run ->
                new CancellationEntry("Other", run.election.signCancellation(REASON).signatures()),
            "invalid_signature"),
        createSample(
            "share-after-cancellation",
            run -> {
              sealUnderEmbargo(run);
              cancelElection(run);
              run.insertMessage(
                  ofMixer(0),
                  new PlaceholderMessages(run.election)
                      .createShare(
                          ofMixer(0),
                          run.trustees.getSealedListHash(),
                          run.driver.getSnapshot().getShards()));
            },
            "entry.obsolete"),
        Sample.ofStart(
            "cancellation-before-version-4",
            run -> run.insertEntry(run.election.signCancellation(REASON).toEntry()),
            "entry.malformed"));
  }

  private static void obeyOrders(SampleElection run) {
    run.driver.appendEntry(run.election.createRevocation(9, 0, PAPER));
    run.driver.appendEntry(signDelay(run, DAY_MS));
    run.driver.openPolls();
    run.driver.appendEntry(run.election.createReissue(10, 0, 1));
    run.driver.appendEntry(run.election.createRevocation(10, 1, INELIGIBLE));
    sealUnderEmbargo(run);
    run.driver.appendEntry(run.election.signEmbargoExtension(EMBARGO_TIME_MS + 1));
    run.driver.appendTick(EMBARGO_TIME_MS + 1);
    run.finishElection(SampleElection.TALLY);
  }

  private static void sealUnderEmbargo(SampleElection run) {
    run.finishCasting();
    run.driver.appendEntry(run.election.signEmbargoExtension(EMBARGO_TIME_MS));
    run.finishCascade();
  }

  private static void cancelElection(SampleElection run) {
    run.driver.appendEntry(run.election.signCancellation(REASON));
    run.driver.appendTick(EMBARGO_TIME_MS + DAY_MS);
  }

  private static ElectionEntry signDelay(SampleElection run, long closingDelayMs) {
    return run.election.signReschedule(
        new Reschedule(
            0,
            TestElection.OPENING_TIME.toInstant().toEpochMilli() + DAY_MS,
            TestElection.CLOSING_TIME.toInstant().toEpochMilli() + closingDelayMs));
  }

  private static RevocationEntry signRevocationTwice(SampleElection run) {
    RevocationEntry valid = run.election.createRevocation(0, 0, PAPER);
    return new RevocationEntry(
        0, valid.revokedKey(), PAPER, Collections.nCopies(2, valid.signatures().getFirst()));
  }

  private static Sample insertAfter(
      String name,
      Consumer<SampleElection> start,
      Function<SampleElection, ElectionEntry> entryFactory,
      String code) {
    return createSample(
        name,
        start.andThen(run -> run.insertEntry(entryFactory.apply(run).toEntry())),
        "entry." + code);
  }

  private static Sample selectBayerGroth(Sample sample) {
    return sample.withSettings(
        builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  }

  private static Sample createSample(
      String name, Consumer<SampleElection> script, String... expectedFindings) {
    return Sample.of(name, script, expectedFindings)
        .withSettings(
            builder -> builder.setRuleSettings(TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS));
  }
}
