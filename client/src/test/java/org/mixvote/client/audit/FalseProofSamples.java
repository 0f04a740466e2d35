package org.mixvote.client.audit;

import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.CommitmentProof;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.result.Tally;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.math.PointArray;

/** Logs that obey the state rules, but whose proofs do not support the replicas' decisions. */
final class FalseProofSamples {
  static final Tally FALSE_TALLY =
      SampleElection.createTally(0, List.of(2L, 5L, 1L), List.of(2L, 1L, 3L, 2L));
  private static final String ACCEPTED = "verdict.disagreement: the board accepted the ";
  private static final String REJECTED = "verdict.disagreement: the board rejected the ";

  private FalseProofSamples() {}

  static List<Sample> listSamples() {
    List<Sample> samples =
        new ArrayList<>(
            List.of(
                Sample.of("unfinished", SampleElection::finishDecryption, "audit.unfinished"),
                Sample.of(
                    "unfinished-with-false-shuffle",
                    run -> {
                      ValidSamples.removeCheatingDealer(run);
                      run.finishCasting();
                      run.trustees.acquireLease(ofMixer(0));
                      run.driver.postMessage(
                          ofMixer(0), run.trustees.createShuffle(ProvingTrustees::dropFirstBallot));
                    },
                    "audit.unfinished",
                    "mixer 3, check=dkg.share",
                    "mixer 0, check=ccpos.opening"),
                Sample.of(
                    "unfinished-with-false-decryption",
                    ValidSamples::cheatInDecryption,
                    "audit.unfinished",
                    "mixer 1, check=share.proof",
                    "replica 3, check=plaintexts.aggregate",
                    "replica 3, check=result.tally"),
                Sample.of(
                    "wrong-result",
                    run -> run.finishElection(FALSE_TALLY),
                    "result.tally: [replica 0, replica 1, replica 2] certified",
                    "give 5 for yes in question bridge, not 2; 2 for no in question bridge, not 5"),
                Sample.of(
                    "false-plaintexts",
                    FalseProofSamples::certifySwappedPlaintexts,
                    "result.plaintexts",
                    "the shards [0, 1, 2, 3]",
                    "replica 3, check=plaintexts.aggregate"),
                Sample.of(
                    "false-aggregate-shares",
                    FalseProofSamples::certifyWithFalseAggregateShares,
                    "result.plaintexts",
                    "replica 1, check=aggregate.proof"),
                Sample.of(
                    "shuffle-of-false-commitment",
                    FalseProofSamples::acceptShuffleOfFalseCommitment,
                    ACCEPTED + "commitment of mixer 0",
                    "the verdicts of [replica 0, replica 1] are false",
                    "entryType=commitment, author=mixer 0"),
                Sample.ofStart(
                    "valid-shuffle-rejected",
                    run -> decideFirstShuffle(run, proof -> proof, false),
                    REJECTED + "shuffle"),
                Sample.ofStart(
                    "valid-commitment-rejected",
                    run -> decideUnusedCommitment(run, message -> message, false),
                    REJECTED + "commitment"),
                Sample.ofStart(
                    "copied-commitment-accepted",
                    run ->
                        decideUnusedCommitment(
                            run, _ -> run.trustees.createCommitment(ofMixer(0)), true),
                    ACCEPTED + "commitment",
                    "commitment.authorship"),
                Sample.ofStart(
                    "false-keep-list-accepted",
                    FalseProofSamples::acceptEmptyKeepList,
                    ACCEPTED + "shuffle",
                    "keep list")));
    for (int mixerIndex : List.of(0, 1, 3)) {
      samples.add(
          Sample.ofStart(
              "shuffle-of-another-list-" + mixerIndex,
              run -> acceptShuffleOfAnotherList(run, mixerIndex),
              ACCEPTED + "shuffle of mixer " + mixerIndex));
    }
    // Each response occurs in one equation and in no challenge. Offsets are those of its last byte.
    Map.of("k-a", 130, "k-b", 162)
        .forEach((field, offset) -> samples.add(alterShuffleProof(field, offset)));
    Map.of("k-a", 130, "k-c", 162, "k-d", 194)
        .forEach((field, offset) -> samples.add(alterCommitmentProof(field, offset)));
    Map.of("k-b", 97, "k-e", 129)
        .forEach((field, offset) -> samples.add(alterCommitmentRecord(field, offset)));
    return samples;
  }

  static byte[] flipBit(byte[] bytes, int offset) {
    bytes[offset] ^= 1;
    return bytes;
  }

  private static void acceptShuffleOfAnotherList(SampleElection run, int mixerIndex) {
    run.finishCasting();
    run.trustees.runHonestSteps(0, mixerIndex);
    run.trustees.acquireLease(ofMixer(mixerIndex));
    // The reversed list has the same plaintexts, so only this proof is false.
    int[] reversed = IntStream.range(0, 8).map(index -> 7 - index).toArray();
    run.trustees.decideShuffle(
        run.trustees.createShuffle(
            input ->
                new CiphertextList(
                    input.first().gather(reversed), input.second().gather(reversed))),
        true);
  }

  private static void acceptShuffleOfFalseCommitment(SampleElection run) {
    run.finishCasting();
    CommitmentMessage valid = run.trustees.createCommitment(ofMixer(0));
    CommitmentProof proof = CommitmentProof.decode(alterEncoding(valid.proof()::encode, 130));
    run.trustees.decideCommitment(
        ofMixer(0), new CommitmentMessage(valid.commitment(), valid.proofRecords(), proof), true);
    run.driver.postMessage(
        ofMixer(0),
        new ReadyMessage(1, run.trustees.storeRecords(run.trustees.createKeepList(ofMixer(0)))));
    run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
  }

  private static Sample alterShuffleProof(String field, int offset) {
    UnaryOperator<ShuffleProof> alteration =
        proof -> ShuffleProof.decode(alterEncoding(proof::encode, offset));
    return Sample.ofStart(
        "false-shuffle-" + field,
        run -> decideFirstShuffle(run, alteration, true),
        ACCEPTED + "shuffle of mixer 0",
        "ccpos.");
  }

  private static Sample alterCommitmentProof(String field, int offset) {
    return acceptFalseCommitment(
        field,
        (_, message) ->
            new CommitmentMessage(
                message.commitment(),
                message.proofRecords(),
                CommitmentProof.decode(alterEncoding(message.proof()::encode, offset))));
  }

  private static Sample alterCommitmentRecord(String field, int offset) {
    return acceptFalseCommitment(
        field,
        (trustees, message) -> {
          RecordSource records = BlobRecords.open(trustees, message.proofRecords().reference());
          byte[] bytes = records.readRecords(0, records.getRecordCount());
          flipBit(bytes, bytes.length - records.getRecordSize() + offset);
          return new CommitmentMessage(
              message.commitment(),
              trustees.storeRecords(RecordSource.wrap(records.getRecordSize(), bytes)),
              message.proof());
        });
  }

  private static Sample acceptFalseCommitment(
      String field, BiFunction<ProvingTrustees, CommitmentMessage, CommitmentMessage> alteration) {
    return Sample.ofStart(
        "false-commitment-" + field,
        run ->
            decideUnusedCommitment(run, message -> alteration.apply(run.trustees, message), true),
        ACCEPTED + "commitment of replica 3",
        "posc.");
  }

  private static ByteReader alterEncoding(Consumer<ByteWriter> encoder, int offset) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(writer);
    return new ByteReader(flipBit(writer.toBytes(), offset));
  }

  private static void decideFirstShuffle(
      SampleElection run, UnaryOperator<ShuffleProof> alteration, boolean isAccepted) {
    run.finishCasting();
    run.trustees.acquireLease(ofMixer(0));
    ShuffleMessage valid = run.trustees.createShuffle(UnaryOperator.identity());
    run.trustees.decideShuffle(
        new ShuffleMessage(
            1,
            valid.inputHash(),
            valid.output(),
            valid.reply(),
            alteration.apply(valid.getTereliusWikstromProof())),
        isAccepted);
  }

  private static void decideUnusedCommitment(
      SampleElection run, UnaryOperator<CommitmentMessage> alteration, boolean isAccepted) {
    run.trustees.decideCommitment(
        ofReplica(3), alteration.apply(run.trustees.createCommitment(ofReplica(3))), isAccepted);
  }

  private static void acceptEmptyKeepList(SampleElection run) {
    run.finishCasting();
    run.trustees.acquireLease(ofMixer(0), RecordSource.wrap(1, new byte[2]));
    run.trustees.decideShuffle(run.trustees.createShuffle(UnaryOperator.identity()), true);
  }

  /** Each shard has the plaintexts of the next, so the totals are right but unproven. */
  private static void certifySwappedPlaintexts(SampleElection run) {
    run.finishShares();

    List<Integer> sourceShards = List.of(1, 2, 3, 0);
    for (int index = 0; index < sourceShards.size(); index++) {
      PointArray plaintexts = run.trustees.combineShares(sourceShards.get(index));
      run.trustees.postPlaintexts(
          ofReplica(index), index, _ -> RecordCodec.encodePoints(plaintexts));
    }
    run.answerClaims();
    run.trustees.certifyTally(TALLY);
  }

  private static void certifyWithFalseAggregateShares(SampleElection run) {
    run.finishShares();
    run.trustees.postAllPlaintexts();
    IntStream.range(1, 4)
        .forEach(index -> run.trustees.postAggregateShares(ofReplica(index), ofReplica(0)));
    run.answerClaims();
    run.trustees.certifyTally(TALLY);
  }
}
