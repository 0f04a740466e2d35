package org.mixvote.election.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/** Uses 4 mixers and 4 replicas, of which 3 and 2 must decrypt. */
class TranscriptVerifierTest {
  private static final int MIXER_COUNT = 4;
  private static final TestElection ELECTION = new TestElection(4, MIXER_COUNT, 14);
  private static final Manifest MANIFEST = ELECTION.getManifest();
  private static final Tally TALLY = createTally(7, 3, 1);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
  private final TranscriptVerifier verifier = createVerifier(trustees);
  private final CascadeVerifier cascadeVerifier = new CascadeVerifier(MANIFEST, trustees);

  @Test
  void recomputesTallyOfCurrentBallots() {
    runCascade();
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(TALLY);

    assertThat(verifier.verifyTranscript(driver.getSnapshot()))
        .isEqualTo(
            new TranscriptReport(
                Optional.of(TALLY), MANIFEST.getCommittee(Role.MIXER).getMembers(), List.of()));
  }

  /** A batch that fails on a valid transcript would go unnoticed, apart from the second pass. */
  @Test
  void auditOpensEachReplyOnce() {
    runCascade();
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(TALLY);
    List<BlobReference> openedBlobs = new ArrayList<>();

    BlobReader blobs =
        reference -> {
          openedBlobs.add(reference);
          return trustees.openBlob(reference);
        };
    BatchChecker batches = new BatchChecker(new CascadeVerifier(MANIFEST, blobs), List.of());
    TranscriptVerifier auditor = new TranscriptVerifier(MANIFEST, blobs, batches);
    assertThat(Stream.generate(() -> batches.verifyNextBatch(driver.getSnapshot(), 3)).limit(3))
        .containsExactly(true, true, false);
    assertThat(batches.getValidEntryHashes()).hasSize(2 * MIXER_COUNT);
    auditor.verifyTranscript(driver.getSnapshot());

    assertThat(openedBlobs)
        .containsOnlyOnceElementsOf(
            driver.getCascade().getShuffles().stream()
                .map(review -> review.getMessage().reply().reference())
                .toList());
  }

  @Test
  void reportsNoTallyForTooFewBallots() {
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();

    assertThat(verifier.verifyTranscript(driver.getSnapshot()).tally()).isEmpty();
  }

  @Test
  void refusesUnsealedListAndUnfinishedTranscript() {
    castBallotsAndClose();
    trustees.runHonestSteps(0, MIXER_COUNT - 1);
    assertCheckFails("cascade.unsealed", verifier::verifySealedList);

    trustees.runHonestSteps(MIXER_COUNT - 1, MIXER_COUNT);
    trustees.decryptHonestly(MANIFEST.getTrustees());
    assertThat(computeTally(driver.getSnapshot())).contains(TALLY);
    assertCheckFails("transcript.unfinished", verifier::verifyTranscript);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, MIXER_COUNT - 1})
  void refusesAcceptedShuffleOfAnotherList(int mixerIndex) {
    castBallotsAndClose();
    trustees.runHonestSteps(0, mixerIndex);
    trustees.acquireLease(ofMixer(mixerIndex));
    trustees.decideShuffle(trustees.createShuffle(ProvingTrustees::dropFirstBallot), true);
    trustees.runHonestSteps(mixerIndex + 1, MIXER_COUNT);
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(TALLY);

    String expected = "verdict.disagreement: the board accepted the shuffle of mixer " + mixerIndex;
    assertCheckFails(expected, verifier::verifySealedList);
    assertCheckFails(expected, this::computeTally);
    assertCheckFails(expected, verifier::verifyTranscript);
  }

  @Test
  void refusesRejectionOfValidShuffle() {
    castBallotsAndClose();
    trustees.acquireLease(ofMixer(0));
    trustees.decideShuffle(trustees.createShuffle(UnaryOperator.identity()), false);

    assertCheckFails(
        "verdict.disagreement: the board rejected the shuffle", verifier::verifyVerdicts);
  }

  @Test
  void refusesAcceptedCopyOfCommitment() {
    CommitmentMessage original = trustees.createCommitment(ofMixer(0));
    trustees.decideCommitment(ofMixer(1), original, true);
    trustees.decideCommitment(ofMixer(0), original, true);

    assertThat(cascadeVerifier.checkCommitment(driver.getSnapshot(), ofMixer(1)))
        .map(VerificationException::getCheckName)
        .contains("commitment.authorship");
    assertThat(cascadeVerifier.checkCommitment(driver.getSnapshot(), ofMixer(0))).isEmpty();
    assertCheckFails(
        "verdict.disagreement: the board accepted the commitment", verifier::verifyVerdicts);
  }

  @Test
  void blamesAuthorOfMalformedKeepList() {
    castBallotsAndClose();
    trustees.acquireLease(ofMixer(0), RecordSource.wrap(1, new byte[2]));
    trustees.decideShuffle(trustees.createShuffle(UnaryOperator.identity()), false);

    assertThat(cascadeVerifier.checkShuffle(driver.getSnapshot(), ofMixer(0)).orElseThrow())
        .hasMessage("shuffle.encoding: keep list sets 0 flags, expected 11");
  }

  @Test
  void namesEveryCheaterAndStillProvesTheTally() {
    castBallotsAndClose();
    trustees.acquireLease(ofMixer(0));
    driver.postMessage(ofMixer(0), trustees.createShuffle(ProvingTrustees::dropFirstBallot));
    Review<ShuffleMessage> review = driver.getCascade().getPendingShuffle().orElseThrow();
    driver.postMessage(ofReplica(3), review.createVerdict(Optional.empty()));
    driver.decideReview(review, false);
    trustees.runHonestSteps(1, MIXER_COUNT);
    for (TrusteeId replica : List.of(ofReplica(0), ofReplica(1))) {
      trustees.acquireLease(replica);
      trustees.decideShuffle(trustees.createShuffle(UnaryOperator.identity()), true);
    }
    trustees.postShare(ofMixer(1), driver.getCascade().getInput().getHash());
    trustees.postShare(ofReplica(3), driver.getCascade().getInput().getHash());
    trustees.postShare(ofMixer(3), trustees.getSealedListHash());
    trustees.decryptHonestly(List.of(ofMixer(0), ofMixer(2), ofReplica(0), ofReplica(2)));
    trustees.postAccusation(ofReplica(0), ofMixer(1), 0);
    trustees.postAccusation(ofReplica(2), ofReplica(3), 2);
    trustees.postAccusation(ofReplica(3), ofMixer(2), 3);
    trustees.postAggregateShares(ofMixer(1), ofMixer(3));
    assertThat(computeTally(driver.getSnapshot())).isEmpty();
    trustees.postAggregateShares(ofMixer(3), ofMixer(3));
    assertThat(computeTally(driver.getSnapshot())).contains(TALLY);
    driver.postMessage(
        ofReplica(3), new ResultMessage(trustees.getSealedListHash(), createTally(3, 7, 1)));
    trustees.certifyTally(TALLY);

    TranscriptReport report = createVerifier(trustees).verifyTranscript(driver.getSnapshot());
    assertThat(report.tally()).contains(TALLY);
    assertThat(report.misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsExactly(
            "mixer 0: ccpos.opening",
            "replica 3: verdict.false",
            "mixer 1: share.proof",
            "replica 3: share.proof",
            "replica 3: accusation.false",
            "mixer 1: aggregate.proof",
            "mixer 1: aggregate.proof",
            "mixer 1: aggregate.proof",
            "mixer 1: aggregate.proof",
            "replica 3: result.tally");
  }

  @Test
  void refusesEditedTotal() {
    runCascade();
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(createTally(6, 4, 1));

    assertCheckFails("result.tally", verifier::verifyTranscript);
  }

  @Test
  void refusesResultWithoutEnoughValidReplicaShares() {
    runCascade();
    trustees.postShare(ofReplica(1), trustees.getSealedListHash());
    trustees.decryptHonestly(MANIFEST.getTrustees().subList(0, MIXER_COUNT + 1));
    trustees.postAggregateShares(ofReplica(1), ofReplica(0));
    trustees.certifyTally(TALLY);

    assertCheckFails("result.plaintexts", verifier::verifyTranscript);
  }

  @Test
  void refutesPlaintextsWithCancellingErrorsOrInvalidEncoding() {
    runCascade();
    MANIFEST
        .getTrustees()
        .forEach(author -> trustees.postShare(author, trustees.getSealedListHash()));
    trustees.postPlaintexts(
        ofReplica(3),
        1,
        plaintexts -> {
          plaintexts.set(0, plaintexts.get(0).add(Point.GENERATOR));
          plaintexts.set(1, plaintexts.get(1).subtract(Point.GENERATOR));
          return RecordCodec.encodePoints(plaintexts);
        });
    trustees.postPlaintexts(
        ofReplica(3),
        2,
        plaintexts -> {
          byte[] records = RecordCodec.compressPoints(plaintexts);
          records[0] = 4;
          return RecordSource.wrap(Point.BYTE_COUNT, records);
        });
    MANIFEST.getTrustees().forEach(author -> trustees.postAggregateShares(author, author));

    trustees.postAllPlaintexts();

    assertThat(computeTally(driver.getSnapshot())).isEmpty();
    MANIFEST.getTrustees().forEach(author -> trustees.postAggregateShares(author, author));
    trustees.certifyTally(TALLY);

    assertThat(verifier.verifyTranscript(driver.getSnapshot()).misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsExactly("replica 3: plaintexts.aggregate", "replica 3: plaintexts.encoding");
  }

  /** Fails each read once, with the exception type that a false proof would have. */
  @Test
  void neverTurnsReadFailureIntoVerdict() {
    runCascade();
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(TALLY);
    Set<BlobReference> failedBlobs = new HashSet<>();
    TranscriptVerifier retryingVerifier =
        createVerifier(reference -> new FailingBlob(trustees.openBlob(reference), failedBlobs));

    ElectionSnapshot snapshot = driver.getSnapshot();
    for (int count = Set.copyOf(snapshot.blobs()).size(); count > 0; count--) {
      assertThatThrownBy(() -> retryingVerifier.verifyTranscript(snapshot))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("damaged chunk");
    }
    assertThat(retryingVerifier.verifyTranscript(snapshot).misconduct()).isEmpty();
  }

  @Test
  void refusesRollWithInvalidKey() throws IOException {
    verifier.verifyRoll();
    byte[] keys = ELECTION.getRoll().toBlob().readAllBytes();
    keys[5 * Point.BYTE_COUNT] = 4;

    assertThatThrownBy(createVerifier(_ -> Roll.of(keys).toBlob())::verifyRoll)
        .hasMessage("roll.key: roll index 5 holds no valid public key");
  }

  private record FailingBlob(Blob blob, Set<BlobReference> failedBlobs) implements Blob {
    @Override
    public BlobDescriptor getDescriptor() {
      return blob.getDescriptor();
    }

    @Override
    public byte[] readChunk(int chunkIndex) throws IOException {
      if (failedBlobs.add(getReference())) {
        throw new MalformedDataException("damaged chunk");
      }
      return blob.readChunk(chunkIndex);
    }
  }

  /** Casts the ballots of {@link #TALLY}, one of them as a revote. */
  private void castBallotsAndClose() {
    driver.openPolls();
    driver.castBallot(2, 2);
    List<Integer> answers = List.of(1, 1, 2, 1, 0, 1, 2, 1, 1, 2, 1);
    for (int index = 0; index < answers.size(); index++) {
      driver.castBallot(index + 2, answers.get(index));
    }
    driver.closePolls();
  }

  private Optional<Tally> computeTally(ElectionSnapshot snapshot) {
    return new DecryptionVerifier(snapshot, trustees, verifier.verifySealedList(snapshot))
        .checkEntries(snapshot)
        .tally();
  }

  private void runCascade() {
    castBallotsAndClose();
    trustees.runHonestSteps(0, MIXER_COUNT);
  }

  private void assertCheckFails(String expectedPrefix, Consumer<ElectionSnapshot> verification) {
    assertThatThrownBy(() -> verification.accept(driver.getSnapshot()))
        .isInstanceOf(VerificationException.class)
        .hasMessageStartingWith(expectedPrefix);
  }

  private static TranscriptVerifier createVerifier(BlobReader blobs) {
    return new TranscriptVerifier(MANIFEST, blobs);
  }

  private static Tally createTally(long yesCount, long noCount, long blankCount) {
    QuestionTally question = new QuestionTally(List.of(yesCount, noCount), blankCount);
    return new Tally(yesCount + noCount + blankCount, 0, List.of(question));
  }
}
