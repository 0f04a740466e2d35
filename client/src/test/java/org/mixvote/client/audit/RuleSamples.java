package org.mixvote.client.audit;

import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;

/** Elections that exercise the rules in which manifest versions differ. */
final class RuleSamples {
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long RETURN_TIME_MS = CLOSING_TIME_MS + 60_000;

  private RuleSamples() {}

  static List<Sample> listInvalidSamples() {
    return List.of(
        createEmbargoSample(
            "share-under-embargo", SampleElection::omitLastEntry, "entry.premature"),
        insertWhileSuspended(
            "ballot-while-suspended",
            run -> run.driver.createBallot(0, 1, 1),
            "entry.polls_suspended"),
        insertWhileSuspended(
            "postponement-into-the-past",
            run -> signReschedule(run, RETURN_TIME_MS),
            "entry.obsolete"),
        insertWhileSuspended(
            "confirmation-of-another-suspension",
            run -> run.election.signCloseConfirmation(CLOSING_TIME_MS),
            "entry.obsolete"),
        insertWhileSuspended(
            "confirmation-without-quorum",
            run ->
                new CloseConfirmationEntry(
                    RETURN_TIME_MS,
                    run.election.signCloseConfirmation(RETURN_TIME_MS).signatures().subList(0, 2)),
            "entry.invalid_signature"),
        Sample.of(
                "confirmation-before-key-deadline",
                RuleSamples::confirmBeforeKeyDeadline,
                "entry.premature")
            .withSettings(
                builder ->
                    builder.setRuleSettings(
                        TestElection.RULE_SETTINGS.withKeyDeadline(TestElection.OPENING_TIME))));
  }

  /** The key survives a complaint, the marked ballot is invalid, and polls are suspended twice. */
  static void runCurrentRules(SampleElection run) {
    complainAndCastMarkedBallot(run);
    run.driver.appendTick(RETURN_TIME_MS);
    run.driver.appendEntry(signReschedule(run, RETURN_TIME_MS + 1));
    run.castBallots();
    run.driver.appendTick(RETURN_TIME_MS + 1);
    run.driver.appendEntry(run.election.signCloseConfirmation(RETURN_TIME_MS + 1));
    run.decryptingTrustees.remove(ofReplica(0));
    run.finishElection(new Tally(9, 1, SampleElection.TALLY.questions()));
  }

  /** The complaint changes the key, the marked ballot counts, and an outage closes the polls. */
  static void runVersion1Rules(SampleElection run) {
    complainAndCastMarkedBallot(run);
    run.finishElection(SampleElection.createTally(0, List.of(6L, 2L, 1L), List.of(3L, 1L, 3L, 2L)));
  }

  /**
   * A postponement and an extension move the embargo. {@code script} follows the tick that ends it.
   */
  static Sample createEmbargoSample(
      String name, Consumer<SampleElection> script, String... expectedFindings) {
    OffsetDateTime embargoTime = TestElection.CLOSING_TIME.plusHours(1);
    long extendedTimeMs = embargoTime.plusHours(1).toInstant().toEpochMilli();
    return Sample.ofStart(
            name,
            run -> {
              run.driver.appendEntry(run.election.signEmbargoExtension(extendedTimeMs));
              run.driver.appendEntry(signReschedule(run, CLOSING_TIME_MS + 1));
              run.finishCascade();
              run.driver.appendTick(extendedTimeMs);
              run.driver.appendTick(extendedTimeMs + 1);
              script.accept(run);
            },
            expectedFindings)
        .withSettings(
            builder ->
                builder.setRuleSettings(TestElection.RULE_SETTINGS.withEmbargoTime(embargoTime)));
  }

  static void expireSuspension(SampleElection run) {
    suspendPolls(run);
    run.driver.advanceUptime(TestElection.RULE_SETTINGS.suspensionWindowMs() - 1);
    run.driver.appendEntry(run.election.createReissue(0, 0, 1));
    run.driver.appendTick(RETURN_TIME_MS + 3_600_000);
  }

  static void closeSuspendedRehearsal(SampleElection run) {
    suspendPolls(run);
    run.driver.appendEntry(signReschedule(run, RETURN_TIME_MS));
  }

  private static void complainAndCastMarkedBallot(SampleElection run) {
    DealMessage deal = run.election.createCheatingDeal(ofReplica(3), 0);
    run.driver.postMessage(ofReplica(3), deal);
    run.driver.completeCeremony();
    run.driver.postMessage(
        ofReplica(0), run.election.createComplaint(ofReplica(0), 3, deal.deal()));
    run.driver.openPolls();
    byte[] encoding = run.election.getManifest().getAnswerCodec().encode(List.of(1, 1)).toBytes();
    do {
      encoding[Point.BYTE_COUNT - 1]++;
    } while (Point.tryDecode(encoding).isEmpty());
    run.driver.appendEntry(
        new BallotEntry(
            BallotDraft.encrypt(
                    run.driver.getSnapshot().getBallotContext().orElseThrow(),
                    Point.decode(encoding))
                .sign(0, run.election.getCredential(0), Optional.empty())));
  }

  private static void confirmBeforeKeyDeadline(SampleElection run) {
    for (int index = 0; index < 3; index++) {
      run.driver.postMessage(ofReplica(index), run.election.createDeal(ofReplica(index)));
    }
    run.driver.advanceUptime(run.election.getManifest().getTimeouts().ceremonyTimeoutMs());
    Hash dealerSetHash =
        run.driver.getSnapshot().replicaCeremony().createConfirmation().dealerSetHash();
    run.insertMessage(ofReplica(0), new ConfirmationMessage(1, dealerSetHash));
    run.driver.closePolls();
  }

  private static Sample insertWhileSuspended(
      String name, Function<SampleElection, ElectionEntry> entryFactory, String checkName) {
    return Sample.of(
        name,
        run -> {
          suspendPolls(run);
          run.insertEntry(entryFactory.apply(run).toEntry());
          run.driver.closePolls();
        },
        checkName);
  }

  private static void suspendPolls(SampleElection run) {
    run.driver.openPolls();
    run.driver.appendTick(RETURN_TIME_MS);
  }

  private static RescheduleEntry signReschedule(SampleElection run, long closingTimeMs) {
    return run.election.signReschedule(
        new Reschedule(0, run.driver.getSnapshot().schedule().openingTimeMs(), closingTimeMs));
  }
}
