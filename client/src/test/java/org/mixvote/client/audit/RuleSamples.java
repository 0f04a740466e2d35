package org.mixvote.client.audit;

import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.ReplicaSignature;

/** Elections that exercise the rules in which manifest versions differ. */
final class RuleSamples {
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long RETURN_TIME_MS = CLOSING_TIME_MS + 60_000;

  private RuleSamples() {}

  static List<Sample> listInvalidSamples() {
    return List.of(
        Sample.of("marked-ballot-counted", RuleSamples::countMarkedBallot, "result.tally"),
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

  static List<Sample> listFinalKeySamples() {
    return List.of(
        Sample.of("deal-after-final-key", RuleSamples::dealAfterFinalKey, "entry.obsolete"),
        Sample.of(
            "repeated-late-complaint",
            run -> {
              complainAfterConfirmation(run);
              run.insertEntry(run.driver.getLog().getLast());
            },
            "entry.duplicate"),
        Sample.of(
            "new-round-after-final-key",
            run -> {
              complainAfterConfirmation(run);
              Hash dealerSetHash =
                  run.driver.getSnapshot().replicaCeremony().createConfirmation().dealerSetHash();
              run.insertMessage(ofReplica(0), new ConfirmationMessage(2, dealerSetHash));
            },
            "entry.premature"));
  }

  static List<Sample> listScheduleSamples() {
    return List.of(
        Sample.of(
            "confirmation-without-outage",
            run -> {
              run.finishCasting();
              run.insertEntry(run.election.signCloseConfirmation(CLOSING_TIME_MS).toEntry());
            },
            "entry.polls_closed"),
        Sample.of(
            "postponement-after-the-window",
            run -> {
              suspendPolls(run);
              run.driver.advanceUptime(TestElection.RULE_SETTINGS.suspensionWindowMs());
              run.insertEntry(signReschedule(run, RETURN_TIME_MS + 3_600_000).toEntry());
            },
            "entry.polls_closed"),
        insertRawReschedule(
            "reschedule-number-out-of-range", Reschedule.MAXIMUM_COUNT, RETURN_TIME_MS),
        insertRawReschedule("close-before-opening", 0, 1),
        insertRawReschedule("close-in-year-10000", 0, Reschedule.MAXIMUM_TIME_MS + 1),
        insertWhileSuspended(
            "extension-without-embargo",
            run -> run.election.signEmbargoExtension(RETURN_TIME_MS),
            "entry.invalid_content"),
        insertUnderEmbargo(
            "extension-to-the-same-time",
            run ->
                run.election.signEmbargoExtension(
                    run.driver.getSnapshot().schedule().embargoTimeMs()),
            "entry.obsolete"),
        insertUnderEmbargo(
            "extension-to-the-largest-time",
            run -> run.election.signEmbargoExtension(Long.MAX_VALUE),
            "entry.invalid_content"),
        insertUnderEmbargo(
            "extension-without-quorum",
            run ->
                new EmbargoExtensionEntry(
                    Reschedule.MAXIMUM_TIME_MS,
                    run.election
                        .signEmbargoExtension(Reschedule.MAXIMUM_TIME_MS)
                        .signatures()
                        .subList(0, 2)),
            "entry.invalid_signature"),
        createEmbargoSample(
            "extension-after-the-embargo",
            run ->
                run.insertEntry(
                    run.election.signEmbargoExtension(Reschedule.MAXIMUM_TIME_MS).toEntry()),
            "entry.obsolete"));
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

  private static void countMarkedBallot(SampleElection run) {
    run.decryptingTrustees.remove(ofReplica(0));
    runVersion1Rules(run);
  }

  private static void dealAfterFinalKey(SampleElection run) {
    expireDealingAtFloor(run);
    for (int index = 0; index < 3; index++) {
      run.driver.postMessage(
          ofReplica(index), run.driver.getSnapshot().replicaCeremony().createConfirmation());
    }
    run.insertMessage(ofReplica(3), run.election.createDeal(ofReplica(3)));
  }

  private static Sample insertUnderEmbargo(
      String name, Function<SampleElection, ElectionEntry> entryFactory, String checkName) {
    return insertWhileSuspended(name, entryFactory, checkName)
        .withSettings(
            builder ->
                builder.setRuleSettings(
                    TestElection.RULE_SETTINGS.withEmbargoTime(
                        TestElection.CLOSING_TIME.plusHours(1))));
  }

  /** Signs fields that the constructor of {@link Reschedule} refuses. */
  private static Sample insertRawReschedule(String name, int sequenceNumber, long closingTimeMs) {
    return Sample.of(
        name,
        run -> {
          byte[] fields =
              new ByteWriter()
                  .writeUint32(sequenceNumber)
                  .writeUint64(run.driver.getSnapshot().schedule().openingTimeMs())
                  .writeUint64(closingTimeMs)
                  .toBytes();
          byte[] message =
              ByteWriter.withLabel("mixvote/v1/reschedule")
                  .writeHash(run.getElectionId())
                  .writeBytes(fields)
                  .toBytes();
          run.insertEntry(
              new ByteWriter()
                  .writeBytes(new byte[] {0x12, 1})
                  .writeBytes(fields)
                  .writeList(
                      List.of(0, 1, 2),
                      (writer, index) ->
                          new ReplicaSignature(
                                  index,
                                  run.election
                                      .getKey(ofReplica(index))
                                      .getSigningKey()
                                      .sign(message))
                              .encode(writer))
                  .toBytes());
        },
        "entry.malformed");
  }

  private static void complainAfterConfirmation(SampleElection run) {
    DealMessage deal = run.election.createCheatingDeal(ofReplica(3), 0);
    run.driver.postMessage(ofReplica(3), deal);
    run.driver.completeCeremony();
    run.driver.postMessage(
        ofReplica(0), run.election.createComplaint(ofReplica(0), 3, deal.deal()));
  }

  private static void complainAndCastMarkedBallot(SampleElection run) {
    complainAfterConfirmation(run);
    run.driver.openPolls();
    castMarkedBallot(run, List.of(1, 1));
  }

  /** Casts the ballot of roll index 0 with the second valid counter. */
  static void castMarkedBallot(SampleElection run, List<Integer> answers) {
    byte[] encoding = run.election.getManifest().getAnswerCodec().encode(answers).toBytes();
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

  private static void expireDealingAtFloor(SampleElection run) {
    for (int index = 0; index < 3; index++) {
      run.driver.postMessage(ofReplica(index), run.election.createDeal(ofReplica(index)));
    }
    run.driver.advanceUptime(run.election.getManifest().getTimeouts().ceremonyTimeoutMs());
  }

  private static void confirmBeforeKeyDeadline(SampleElection run) {
    expireDealingAtFloor(run);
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
