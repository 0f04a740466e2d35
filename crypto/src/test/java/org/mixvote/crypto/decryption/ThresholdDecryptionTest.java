package org.mixvote.crypto.decryption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.crypto.records.RecordCodec.compressPoints;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class ThresholdDecryptionTest {
  private static final int BALLOT_COUNT = 11;
  private static final int SEGMENT_SIZE = 4;
  private static final SecretSeed SEED = SecretSeed.fromBytes(new byte[SecretSeed.BYTE_COUNT]);

  private record Committee(String name, int threshold) {
    Scalar evaluatePolynomial(int x) {
      return IntStream.range(0, threshold)
          .mapToObj(degree -> SEED.deriveScalar(name + degree))
          .reduce(Scalar.ZERO, (sum, coefficient) -> sum.multiply(Scalar.of(x)).add(coefficient));
    }
  }

  private static final Committee MIXERS = new Committee("mixer", 27);
  private static final Committee REPLICAS = new Committee("replica", 3);

  private final PointArray plaintexts =
      PointArray.of(List.of(Point.GENERATOR, Point.IDENTITY, Point.GENERATOR.negate()))
          .gather(IntStream.range(0, BALLOT_COUNT).map(index -> index % 3).toArray());
  private final CiphertextList ciphertexts = encryptPlaintexts(plaintexts);
  private final ThresholdDecryption decryption = new ThresholdDecryption(ciphertexts, SEGMENT_SIZE);
  private final AuthoredShare honest = createShares(MIXERS, IntStream.of(0)).getFirst();

  static List<List<Integer>> listMixerIndexes() {
    return List.of(
        IntStream.range(0, 27).boxed().toList(),
        IntStream.range(13, 40).boxed().toList(),
        new Random(1).ints(0, 40).distinct().limit(27).boxed().toList());
  }

  @ParameterizedTest
  @MethodSource("listMixerIndexes")
  void recoversPlaintextsFromAnyThresholdOfBothCommittees(List<Integer> mixerIndexes) {
    IntStream indexes = mixerIndexes.stream().mapToInt(Integer::intValue);

    assertThat(compressPoints(combineValidShares(indexes, IntStream.of(6, 1, 4))))
        .isEqualTo(compressPoints(plaintexts));
  }

  @Test
  void recoversPlaintextsOnlyAtBothThresholds() {
    assertThat(
            List.of(
                combineValidShares(IntStream.range(0, 27), IntStream.range(0, 3)),
                combineValidShares(IntStream.range(0, 26), IntStream.range(0, 3)),
                combineValidShares(IntStream.range(0, 27), IntStream.range(0, 2))))
        .map(points -> Arrays.equals(compressPoints(points), compressPoints(plaintexts)))
        .containsExactly(true, false, false);
  }

  @Test
  void namesEveryAuthorOfAnInvalidShareInOnePass() {
    List<AuthoredShare> shares = new ArrayList<>(createShares(REPLICAS, IntStream.range(0, 3)));
    shares.set(0, withPublished(shares.get(0), honest.published()));
    shares.set(2, withPublished(shares.get(2), shares.get(1).published()));

    assertThat(decryption.combineShares(List.of(shares), _ -> {}))
        .containsOnlyKeys(shares.get(0), shares.get(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SEGMENT_SIZE - 1, SEGMENT_SIZE, BALLOT_COUNT - 1})
  void rejectsFalsePoint(int index) {
    PointArray points = RecordCodec.decodePoints(honest.published().share());
    assertThat(findFailedCheck(proveRecords(RecordCodec.encodePoints(points)))).isEmpty();

    points.set(index, points.get(index).add(Point.GENERATOR));
    assertThat(findFailedCheck(proveRecords(RecordCodec.encodePoints(points))))
        .contains("share.proof");
  }

  /** The forger fixes the proof first, then picks two errors that cancel under its weights. */
  @Test
  void rejectsShareFittedToAFinishedProof() {
    DecryptionProof proof = honest.published().proof();
    Hash listHash = RecordCodec.hashRecords(ciphertexts.toRecords());
    ScalarArray weights =
        ShareStatement.of(
                honest.authorContext(), honest.verificationKey(), listHash, proof.shareHash())
            .deriveWeights(new IndexRange(0, BALLOT_COUNT));
    PointArray points = RecordCodec.decodePoints(honest.published().share());
    Point weightedSum = MultiScalarMultiplication.compute(points, weights);
    points.set(0, points.get(0).add(Point.multiplyGenerator(weights.get(1))));
    points.set(1, points.get(1).subtract(Point.multiplyGenerator(weights.get(0))));
    assertThat(MultiScalarMultiplication.compute(points, weights)).isEqualTo(weightedSum);

    RecordSource forged = RecordCodec.encodePoints(points);
    DecryptionProof rehashed =
        new DecryptionProof(RecordCodec.hashRecords(forged), proof.equality());
    assertThat(findFailedCheck(new ProvenShare(forged, proof))).contains("share.hash");
    assertThat(findFailedCheck(new ProvenShare(forged, rehashed))).contains("share.proof");
  }

  @Test
  void bindsAuthorKeyAndBothPointsOfEachCiphertext() {
    ProvenShare published = honest.published();
    List<AuthoredShare> reattributed =
        List.of(
            new AuthoredShare(0, Hash.compute(), honest.verificationKey(), published),
            new AuthoredShare(0, honest.authorContext(), Point.GENERATOR, published));
    List<Optional<VerificationException>> defects = new ArrayList<>();
    reattributed.forEach(share -> defects.add(decryption.checkShare(share)));
    for (PointArray points : List.of(ciphertexts.first(), ciphertexts.second())) {
      Point original = points.get(5);
      points.set(5, Point.GENERATOR);
      defects.add(new ThresholdDecryption(ciphertexts).checkShare(honest));
      points.set(5, original);
    }

    assertThat(new ThresholdDecryption(ciphertexts).checkShare(honest)).isEmpty();
    assertThat(defects)
        .map(defect -> defect.orElseThrow().getCheckName())
        .containsOnly("share.proof");
  }

  /** The flipped bit negates a point, or changes the hash or the response. */
  @ParameterizedTest
  @CsvSource({"0, share.hash", "32, share.proof", "65, share.proof", "129, share.proof"})
  void rejectsAlteredProofField(int offset, String checkName) {
    ByteWriter writer = new ByteWriter();
    honest.published().proof().encode(writer);
    byte[] bytes = writer.toBytes();
    assertThat(ByteReader.decodeFully(bytes, DecryptionProof::decode))
        .isEqualTo(honest.published().proof());

    bytes[offset] ^= 1;
    DecryptionProof altered = ByteReader.decodeFully(bytes, DecryptionProof::decode);
    assertThat(findFailedCheck(new ProvenShare(honest.published().share(), altered)))
        .contains(checkName);
  }

  @Test
  void rejectsNonCanonicalPointAndWrongCount() {
    byte[] records = honest.published().share().readRecords(0, BALLOT_COUNT);
    byte[] truncated = Arrays.copyOf(records, records.length - Point.BYTE_COUNT);
    records[5 * Point.BYTE_COUNT] = 4;

    for (byte[] bytes : List.of(records, truncated)) {
      assertThat(findFailedCheck(proveRecords(RecordSource.wrap(Point.BYTE_COUNT, bytes))))
          .contains("share.encoding");
    }
  }

  private PointArray combineValidShares(IntStream mixerIndexes, IntStream replicaIndexes) {
    List<PointArray> segments = new ArrayList<>();
    List<List<AuthoredShare>> committees =
        List.of(createShares(MIXERS, mixerIndexes), createShares(REPLICAS, replicaIndexes));
    assertThat(decryption.combineShares(committees, segments::add)).isEmpty();
    return PointArray.concatenate(segments);
  }

  private ProvenShare proveRecords(RecordSource records) {
    return decryption.proveShare(honest.authorContext(), MIXERS.evaluatePolynomial(1), records);
  }

  private Optional<String> findFailedCheck(ProvenShare published) {
    return decryption
        .checkShare(withPublished(honest, published))
        .map(VerificationException::getCheckName);
  }

  private List<AuthoredShare> createShares(Committee committee, IntStream indexes) {
    return indexes
        .mapToObj(
            index -> {
              Scalar keyShare = committee.evaluatePolynomial(index + 1);
              Hash context = Hash.compute((committee.name() + index).getBytes(UTF_8));
              ProvenShare published = decryption.createShare(context, keyShare);
              return new AuthoredShare(
                  index, context, Point.multiplyGenerator(keyShare), published);
            })
        .toList();
  }

  private static AuthoredShare withPublished(AuthoredShare share, ProvenShare published) {
    return new AuthoredShare(
        share.committeeIndex(), share.authorContext(), share.verificationKey(), published);
  }

  private static CiphertextList encryptPlaintexts(PointArray plaintexts) {
    Scalar secretKey = MIXERS.evaluatePolynomial(0).add(REPLICAS.evaluatePolynomial(0));
    ScalarArray randomness =
        new PseudoRandomGenerator(Hash.compute()).drawScalars(0, BALLOT_COUNT, 256);
    CiphertextList ciphertexts =
        CiphertextList.encryptIdentities(Point.multiplyGenerator(secretKey), randomness);
    ciphertexts.second().addInPlace(plaintexts);
    return ciphertexts;
  }
}
