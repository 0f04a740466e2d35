package org.mixvote.client.audit;

import static org.mixvote.client.audit.FalseProofSamples.flipBit;
import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.key.Signature;
import org.mixvote.tlog.merkle.MerkleHash;

/** Certified logs of otherwise honest elections in which one entry breaks a state rule. */
final class InvalidLogSamples {
  private static final Hash OTHER_FIRST_ENTRY_HASH = MerkleHash.hashLeaf(new Tick(1).toEntry());

  private InvalidLogSamples() {}

  static List<Sample> listSamples() {
    return Stream.of(
            listCeremonySamples(),
            listCastingSamples(),
            listCascadeSamples(),
            listCountSamples(),
            TurnSamples.listInvalidSamples(),
            LeaseSamples.listInvalidSamples(),
            ManifestSamples.listInvalidSamples(),
            RuleSamples.listFinalKeySamples(),
            RuleSamples.listScheduleSamples(),
            VerifiableShareSamples.listInvalidSamples(),
            RuleSamples.listInvalidSamples())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Sample> listCeremonySamples() {
    return List.of(
        Sample.ofStart(
            "decreasing-tick",
            run -> run.insertEntry(new Tick(1).toEntry()),
            "log entry 1 is invalid",
            "tick"),
        Sample.ofStart(
            "unknown-entry-type", run -> run.insertEntry(new byte[] {0x1f, 1}), "entry.malformed"),
        Sample.ofStart(
            "copied-deal",
            run -> run.insertMessage(ofMixer(1), run.election.createDeal(ofMixer(0))),
            "entry.invalid_proof"),
        Sample.ofStart(
            "false-complaint",
            run -> {
              DealMessage deal = run.election.createDeal(ofMixer(3));
              run.driver.postMessage(ofMixer(3), deal);
              run.insertMessage(
                  ofMixer(0), run.election.createComplaint(ofMixer(0), 3, deal.deal()));
            },
            "entry.invalid_proof"),
        Sample.of(
            "complaint-about-unknown-dealer",
            run -> {
              Complaint complaint =
                  run.election
                      .createComplaint(ofMixer(0), 3, run.election.createDeal(ofMixer(3)).deal())
                      .complaint();
              run.insertMessage(
                  ofMixer(0),
                  new ComplaintMessage(new Complaint(4, complaint.sharedKey(), complaint.proof())));
            },
            "entry.invalid_content"),
        Sample.ofStart(
            "forged-trustee-signature",
            run -> {
              run.driver.completeCeremony();
              run.alterLastEntry(entry -> flipBit(entry, entry.length - 10));
            },
            "entry.invalid_signature"));
  }

  private static List<Sample> listCastingSamples() {
    return List.of(
        startOpen(
            "invalid-ballot-signature",
            run -> {
              run.driver.castBallot(1, 2, 2);
              run.alterLastEntry(entry -> flipBit(entry, entry.length - 1));
            },
            "entry.invalid_signature"),
        startOpen(
            "invalid-ballot-proof", InvalidLogSamples::signFalseBallotProof, "entry.invalid_proof"),
        startOpen(
            "replayed-ballot",
            run -> {
              BallotEntry first = run.driver.castBallot(1, 2, 2);
              run.driver.castBallot(1, 1, 1);
              run.insertEntry(first.toEntry());
            },
            "entry.stale_replaced_hash"),
        startOpen(
            "reused-ephemeral-key",
            run -> {
              BallotDraft draft = run.driver.encryptAnswers(1, 1);
              run.driver.appendEntry(
                  new BallotEntry(draft.sign(1, run.election.getCredential(1), Optional.empty())));
              insertBallot(run, draft, 0, run.election.getCredential(0));
            },
            "entry.reused_ephemeral_key"),
        startOpen(
            "credential-of-another-index",
            run ->
                insertBallot(
                    run, run.driver.encryptAnswers(1, 1), 0, run.election.getCredential(1)),
            "entry.unknown_credential"),
        startOpen(
            "revoked-credential",
            run -> {
              run.driver.appendEntry(run.election.createReissue(0, 0, 1));
              run.insertEntry(run.driver.createBallot(0, 1, 1).toEntry());
            },
            "entry.revoked_credential"),
        startOpen(
                "forbidden-revote",
                run -> {
                  IntStream.range(0, 2).forEach(index -> run.driver.castBallot(9 + index, 1, 1));
                  run.insertEntry(run.driver.createBallot(9, 2, 2).toEntry());
                  run.driver.closePolls();
                },
                "entry.already_voted")
            .withSettings(builder -> builder.setRevotingAllowed(false)),
        startOpen(
            "revote-above-rate-limit",
            run -> {
              IntStream.range(0, 21).forEach(_ -> run.driver.castBallot(1, 1, 1));
              run.insertEntry(run.driver.createBallot(1, 2, 2).toEntry());
              run.driver.advanceUptime(ManifestBuilder.DEFAULT_REVOTE_INTERVAL_MS);
            },
            "entry.rate_limited"),
        startOpen(
            "reissue-by-one-registrar",
            run -> {
              ReissueEntry valid = run.election.createReissue(0, 0, 1);
              run.insertEntry(
                  new ReissueEntry(0, valid.replacedKey(), valid.parts().subList(0, 1)).toEntry());
            },
            "entry.invalid_signature"),
        startOpen(
            "earlier-close",
            run -> {
              Schedule schedule = run.driver.getSnapshot().schedule();
              run.insertEntry(
                  run.election
                      .signReschedule(
                          new Reschedule(0, schedule.openingTimeMs(), schedule.closingTimeMs() - 1))
                      .toEntry());
            },
            "entry.invalid_content"),
        startOpen(
            "ballot-after-close",
            run -> {
              run.finishCasting();
              run.insertEntry(run.driver.createBallot(0, 1, 1).toEntry());
            },
            "entry.polls_closed"));
  }

  private static List<Sample> listCascadeSamples() {
    return List.of(
        startLeased(
            "shuffle-without-lease",
            (run, shuffle) -> run.insertMessage(ofMixer(1), shuffle),
            "entry.premature"),
        startLeased(
            "shuffle-after-expiry",
            (run, _) ->
                IntStream.range(0, 3)
                    .forEach(index -> run.insertMessage(ofReplica(index), new OverdueMessage(0))),
            "entry.obsolete"),
        startLeased(
            "overdue-by-mixer",
            (run, _) -> run.insertMessage(ofMixer(1), new OverdueMessage(0)),
            "entry.unauthorized"),
        startLeased(
            "overdue-before-lease",
            (run, _) -> run.insertMessage(ofReplica(1), new OverdueMessage(1)),
            "entry.premature"),
        startLeased(
            "invalid-point-in-proof", InvalidLogSamples::signInvalidProofPoint, "entry.malformed"),
        startLeased(
            "shuffle-of-another-log",
            InvalidLogSamples::signForAnotherLog,
            "entry.invalid_content"),
        startLeased(
            "acknowledgements-of-another-log",
            (run, shuffle) -> run.insertMessage(ofMixer(0), acknowledgeInAnotherLog(run, shuffle)),
            "entry.invalid_signature"),
        Sample.ofStart(
            "verdict-by-mixer",
            run -> {
              run.driver.postMessage(ofReplica(3), run.trustees.createCommitment(ofReplica(3)));
              run.insertMessage(
                  ofMixer(0),
                  run.driver
                      .getSnapshot()
                      .findCommitment(ofReplica(3))
                      .orElseThrow()
                      .createVerdict(Optional.empty()));
            },
            "entry.unauthorized"),
        Sample.ofStart(
            "shuffle-with-one-verdict",
            run -> {
              run.runHonestStep(ofMixer(0));
              run.omitLastEntry();
            },
            "entry.premature"));
  }

  private static List<Sample> listCountSamples() {
    return List.of(
        Sample.ofStart(
            "result-before-plaintexts",
            run -> {
              run.finishShares();
              run.insertMessage(
                  ofReplica(3), new ResultMessage(run.trustees.getSealedListHash(), TALLY));
            },
            "entry.premature"),
        Sample.of(
            "result-of-another-list",
            run -> {
              run.finishDecryption();
              run.insertMessage(
                  ofReplica(3),
                  new ResultMessage(run.driver.getCascade().getInput().getHash(), TALLY));
              run.trustees.certifyTally(TALLY);
            },
            "entry.invalid_content"),
        Sample.of(
            "result-repeated-by-one-replica",
            run -> {
              run.finishElection(TALLY);
              run.alterLastEntry(
                  _ ->
                      run.election.signEntry(
                          ofReplica(0),
                          new ResultMessage(run.trustees.getSealedListHash(), TALLY)));
            },
            "entry.duplicate"),
        Sample.of(
            "entry-after-outcome",
            run -> {
              run.finishElection(TALLY);
              run.insertMessage(
                  ofReplica(3), new ResultMessage(run.trustees.getSealedListHash(), TALLY));
            },
            "entry.obsolete"));
  }

  /** Runs {@code script} with open polls, and finishes the election unless it has ended. */
  private static Sample startOpen(String name, Consumer<SampleElection> script, String checkName) {
    return Sample.of(
        name,
        run -> {
          run.driver.openPolls();
          script.accept(run);
          if (run.driver.getSnapshot().getOutcome().isEmpty()) {
            run.finishElection(TALLY);
          }
        },
        checkName);
  }

  /** Runs {@code script} just before mixer 0 logs its valid shuffle. */
  private static Sample startLeased(
      String name, BiConsumer<SampleElection, ShuffleMessage> script, String checkName) {
    return Sample.ofStart(
        name,
        run -> {
          run.finishCasting();
          run.trustees.acquireLease(ofMixer(0));
          ShuffleMessage shuffle = run.trustees.createShuffle(UnaryOperator.identity());
          script.accept(run, shuffle);
          run.trustees.decideShuffle(shuffle, true);
        },
        checkName);
  }

  private static void insertBallot(
      SampleElection run, BallotDraft draft, int rollIndex, CredentialKey key) {
    run.insertEntry(new BallotEntry(draft.sign(rollIndex, key, Optional.empty())).toEntry());
  }

  private static ShuffleMessage acknowledgeInAnotherLog(
      SampleElection run, ShuffleMessage shuffle) {
    return new ShuffleMessage(
        shuffle.attempt(),
        shuffle.inputHash(),
        run.election.acknowledgeBlob(OTHER_FIRST_ENTRY_HASH, shuffle.output().reference()),
        run.election.acknowledgeBlob(OTHER_FIRST_ENTRY_HASH, shuffle.reply().reference()),
        shuffle.proof());
  }

  private static void signForAnotherLog(SampleElection run, ShuffleMessage shuffle) {
    run.insertEntry(
        TrusteeEntry.sign(
                run.election.getManifest(),
                OTHER_FIRST_ENTRY_HASH,
                run.election.getKey(ofMixer(0)),
                acknowledgeInAnotherLog(run, shuffle))
            .toEntry());
  }

  private static void signInvalidProofPoint(SampleElection run, ShuffleMessage shuffle) {
    byte[] entry = run.election.signEntry(ofMixer(0), shuffle);
    byte[] content = Arrays.copyOf(entry, entry.length - Signature.BYTE_COUNT);
    content[content.length - Hash.BYTE_COUNT - 3 * Point.BYTE_COUNT - 2 * Scalar.BYTE_COUNT] = 4;
    byte[] message =
        ByteWriter.withLabel("mixvote/v1/trustee-entry")
            .writeHash(run.getElectionId())
            .writeBytes(content)
            .toBytes();
    Signature signature = run.election.getKey(ofMixer(0)).getSigningKey().sign(message);
    run.insertEntry(new ByteWriter().writeBytes(content).writeBytes(signature.toBytes()).toBytes());
  }

  /** The credential's signature covers the altered proof, so only the proof is false. */
  private static void signFalseBallotProof(SampleElection run) {
    BallotContext context = run.driver.getSnapshot().getBallotContext().orElseThrow();
    run.driver.castBallot(0, 1, 1);
    run.alterLastEntry(
        entry -> {
          int signatureOffset = entry.length - SchnorrProof.BYTE_COUNT;
          byte[] unsigned = flipBit(Arrays.copyOf(entry, signatureOffset), signatureOffset - 1);
          Hash signatureContext =
              ByteWriter.withLabel("mixvote/v1/ballot-signature")
                  .writeHash(context.electionId())
                  .writeBytes(context.electionKey().toBytes())
                  .writeBytes(
                      Arrays.copyOfRange(
                          unsigned, entry.length - Ballot.BYTE_COUNT, signatureOffset))
                  .toHash();
          ByteWriter writer = new ByteWriter().writeBytes(unsigned);
          SchnorrProof.prove(signatureContext, run.election.getCredential(0).exposeSecret())
              .encode(writer);
          return writer.toBytes();
        });
    run.finishElection(SampleElection.createTally(0, List.of(6L, 2L, 1L), List.of(3L, 1L, 3L, 2L)));
  }
}
