package org.mixvote.client.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestArchive;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.tlog.blob.BlobReference;

/**
 * An election with real proofs, 4 replicas and 4 mixers, run in stages. A sample runs some stages
 * differently, and {@link #finishElection} runs the remaining ones honestly.
 */
final class SampleElection {
  static final int ROLL_SIZE = 11;
  static final TestElection ELECTION = createElection(builder -> builder);

  /** The answers of the roll indexes from 1 on. Indexes 0, 9 and 10 are left to the samples. */
  private static final List<List<Integer>> ANSWERS =
      List.of(
          List.of(1, 1),
          List.of(1, 2),
          List.of(2, 3),
          List.of(0, 3),
          List.of(1, 0),
          List.of(2, 3),
          List.of(1, 1),
          List.of(1, 0));

  static final Tally TALLY = createTally(0, List.of(5L, 2L, 1L), List.of(2L, 1L, 3L, 2L));

  @FunctionalInterface
  interface ArchiveEdit {
    void editDirectory(Path directory) throws IOException;
  }

  ArchiveEdit archiveEdit = _ -> {};
  Hash pinnedElectionId;
  final TestElection election;
  final ElectionDriver driver;
  final ProvingTrustees trustees;
  final List<TrusteeId> decryptingTrustees;
  private final List<Consumer<List<byte[]>>> logEdits = new ArrayList<>();
  private final List<BlobReference> insertedBlobs = new ArrayList<>();

  SampleElection(TestElection election) {
    this.election = election;
    pinnedElectionId = election.getManifest().getElectionId();
    driver = new ElectionDriver(election);
    trustees = new ProvingTrustees(election, driver);
    decryptingTrustees = new ArrayList<>(election.getManifest().getTrustees());
  }

  static TestElection createElection(UnaryOperator<ManifestBuilder> settings) {
    List<Question> questions =
        List.of(
            Question.of("bridge", List.of("yes", "no")),
            Question.of("site", List.of("north", "center", "south")));
    return new TestElection(
        4,
        4,
        ROLL_SIZE,
        builder -> settings.apply(builder.setQuestions(questions).setMinimumBallotCount(3)));
  }

  /** Creates a tally from each question's choice totals followed by its blank total. */
  static Tally createTally(long invalidCount, List<Long> bridge, List<Long> site) {
    return new Tally(
        invalidCount + bridge.stream().mapToLong(Long::longValue).sum(),
        invalidCount,
        Stream.of(bridge, site)
            .map(
                totals -> new QuestionTally(totals.subList(0, totals.size() - 1), totals.getLast()))
            .toList());
  }

  Hash getElectionId() {
    return pinnedElectionId;
  }

  /** Casts the ballots of {@link #TALLY} and closes the polls, unless they are closed. */
  void finishCasting() {
    if (driver.getSnapshot().cascade().isPresent()) {
      return;
    }
    if (driver.getSnapshot().clock().timeMs() < driver.getSnapshot().schedule().openingTimeMs()) {
      driver.openPolls();
    }
    castBallots();
    driver.closePolls();
  }

  void castBallots() {
    for (int index = 0; index < ANSWERS.size(); index++) {
      driver.castBallot(index + 1, ANSWERS.get(index).toArray(Integer[]::new));
    }
  }

  void runHonestStep(TrusteeId trustee) {
    finishCasting();
    trustees.acquireLease(trustee);
    trustees.decideShuffle(trustees.createShuffle(UnaryOperator.identity()), true);
  }

  /**
   * Runs an honest step for each trustee without a commitment or shuffle, mixers first, until the
   * seal.
   */
  void finishCascade() {
    for (TrusteeId trustee : election.getManifest().getTrustees()) {
      ElectionSnapshot snapshot = driver.getSnapshot();
      if (snapshot.getSealedListHash().isEmpty()
          && snapshot.findCommitment(trustee).isEmpty()
          && !hasShuffle(trustee)) {
        runHonestStep(trustee);
      }
    }
  }

  private boolean hasShuffle(TrusteeId trustee) {
    return driver.getSnapshot().cascade().stream()
        .flatMap(cascade -> cascade.getShuffles().stream())
        .anyMatch(review -> review.getAuthor().equals(trustee));
  }

  /** Posts the decryption share of each trustee that has posted none. */
  void finishShares() {
    finishCascade();
    for (TrusteeId trustee : decryptingTrustees) {
      if (driver.getSnapshot().count().findShare(trustee).isEmpty()) {
        trustees.postShare(trustee, trustees.getSealedListHash());
      }
    }
  }

  void answerClaims() {
    decryptingTrustees.forEach(author -> trustees.postAggregateShares(author, author));
  }

  void finishDecryption() {
    finishShares();
    trustees.postAllPlaintexts();
    answerClaims();
  }

  void finishDecryptionWithoutShares() {
    finishCascade();
    trustees.postPlaintextsWithoutShares(decryptingTrustees);
    answerClaims();
  }

  void finishElection(Tally certifiedTally) {
    finishDecryption();
    trustees.certifyTally(certifiedTally);
  }

  /** Makes {@code entry} the next one in the archive, without applying it to the state. */
  void insertEntry(byte[] entry) {
    int logIndex = driver.getLog().size();
    logEdits.addFirst(log -> log.add(logIndex, entry));
  }

  void insertMessage(TrusteeId author, TrusteeMessage message) {
    insertEntry(election.signEntry(author, message));
    message.getBlobs().forEach(blob -> insertedBlobs.add(blob.reference()));
  }

  /** Alters the newest entry in the archive only, so that all later proofs remain valid. */
  void alterLastEntry(UnaryOperator<byte[]> alteration) {
    int logIndex = driver.getLog().size() - 1;
    logEdits.addFirst(log -> log.set(logIndex, alteration.apply(log.get(logIndex).clone())));
  }

  /** Omits the newest entry from the archive. */
  void omitLastEntry() {
    int logIndex = driver.getLog().size() - 1;
    logEdits.addFirst(log -> log.remove(logIndex));
  }

  void writeArchive(Path directory) {
    TestArchive archive = new TestArchive(election, directory);
    for (BlobReference reference :
        Stream.concat(driver.getSnapshot().blobs().stream(), insertedBlobs.stream()).toList()) {
      archive.writeBlob(BlobRecords.toBlob(BlobRecords.open(trustees, reference)));
    }
    List<byte[]> log = new ArrayList<>(driver.getLog());
    logEdits.forEach(edit -> edit.accept(log));
    archive.writeLog(log);
    try {
      archiveEdit.editDirectory(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Encodes {@code plaintexts} with two errors that cancel in their sum. */
  static RecordSource encodeCancellingErrors(PointArray plaintexts) {
    plaintexts.set(0, plaintexts.get(0).add(Point.GENERATOR));
    plaintexts.set(1, plaintexts.get(1).subtract(Point.GENERATOR));
    return RecordCodec.encodePoints(plaintexts);
  }
}
