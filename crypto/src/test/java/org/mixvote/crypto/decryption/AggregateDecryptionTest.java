package org.mixvote.crypto.decryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class AggregateDecryptionTest {
  private static final Scalar SECRET = Scalar.of(7);
  private static final Point KEY = Point.multiplyGenerator(SECRET);
  private static final Hash AUTHOR = Hash.compute(new byte[] {1});
  private static final Hash CLAIM = Hash.compute(new byte[] {2});
  private static final Hash OTHER = Hash.compute(new byte[] {3});

  private final PointArray plaintexts = createPoints(Scalar.of(100), Scalar.of(200));
  private final CiphertextList ciphertexts =
      new CiphertextList(
          createPoints(Scalar.of(2), Scalar.of(3)), createPoints(Scalar.of(114), Scalar.of(221)));

  @Test
  void errorsThatCancelUnderOneClaimFailUnderAnother() {
    Hash seed = ByteWriter.withLabel("mixvote/v1/aggregate-weights").writeHash(CLAIM).toHash();
    ScalarArray weights =
        new PseudoRandomGenerator(seed)
            .drawScalars(0, 2, ProtocolParameters.ELECTION_EXPONENT_BIT_COUNT);
    PointArray forged = plaintexts.subtract(createPoints(weights.get(1), weights.get(0).negate()));

    verifyClaim(CLAIM, forged);
    verifyClaim(OTHER, plaintexts);
    // Other plaintexts make another entry, and so another claim hash.
    assertThatThrownBy(() -> verifyClaim(OTHER, forged))
        .hasMessageStartingWith("plaintexts.aggregate");
  }

  @Test
  void shareBindsItsAuthorKeyClaimAndPoint() {
    AggregateDecryption aggregate =
        new AggregateDecryption(ciphertexts, new IndexRange(0, ciphertexts.size()), CLAIM);
    AggregateShare share = aggregate.createShare(AUTHOR, SECRET);
    aggregate.verifyShare(AUTHOR, KEY, share);

    for (Runnable verification :
        List.<Runnable>of(
            () -> aggregate.verifyShare(OTHER, KEY, share),
            () -> aggregate.verifyShare(AUTHOR, Point.GENERATOR, share),
            () -> aggregate.verifyShare(AUTHOR, KEY, new AggregateShare(KEY, share.proof())),
            () ->
                new AggregateDecryption(ciphertexts, new IndexRange(0, ciphertexts.size()), OTHER)
                    .verifyShare(AUTHOR, KEY, share))) {
      assertThatThrownBy(verification::run).hasMessageStartingWith("aggregate.proof");
    }
  }

  @Test
  void segmentsOfAShardGiveTheSumsOfTheWholeShard() {
    CiphertextList list =
        new CiphertextList(
            PointArray.concatenate(List.of(plaintexts.slice(0, 1), ciphertexts.first())),
            PointArray.concatenate(List.of(plaintexts.slice(0, 1), ciphertexts.second())));
    AggregateDecryption whole = new AggregateDecryption(ciphertexts, new IndexRange(0, 2), CLAIM);
    AggregateDecryption segmented =
        new AggregateDecryption(
            ListHandle.decodeOnDemand(list.toRecords()).slice(new IndexRange(1, 3)), CLAIM, 1);
    RecordSource records = RecordCodec.encodePoints(plaintexts);
    List<PointArray> segments = new ArrayList<>();

    assertThat(segmented.sumMasks(records, segments::add))
        .isEqualTo(whole.sumMasks(records, _ -> {}));
    assertThat(segments)
        .extracting(segment -> segment.get(0))
        .containsExactly(plaintexts.get(0), plaintexts.get(1));
    whole.verifyShare(AUTHOR, KEY, segmented.createShare(AUTHOR, SECRET));
  }

  private void verifyClaim(Hash claimHash, PointArray claimedPlaintexts) {
    AggregateDecryption aggregate =
        new AggregateDecryption(ciphertexts, new IndexRange(0, ciphertexts.size()), claimHash);
    AggregateDecryption.verifyMaskSum(
        aggregate.sumMasks(RecordCodec.encodePoints(claimedPlaintexts), _ -> {}),
        List.of(new TreeMap<>(Map.of(0, aggregate.createShare(AUTHOR, SECRET)))));
  }

  private static PointArray createPoints(Scalar... logarithms) {
    return PointArray.of(Stream.of(logarithms).map(Point::multiplyGenerator).toList());
  }
}
