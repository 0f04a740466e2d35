package org.mixvote.crypto.decryption;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.schnorr.ChaumPedersenProof;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/** Creates, verifies and combines the decryption shares of one ciphertext list. Thread-safe. */
public final class ThresholdDecryption {
  /** Bounds the memory of a combination to 16 MiB for each share. */
  private static final int SEGMENT_SIZE = 1 << 18;

  private final ListHandle ciphertexts;
  private final Hash listHash;
  private final List<IndexRange> segments;

  /** Hashes {@code ciphertexts}, which must not be empty. */
  public ThresholdDecryption(ListHandle ciphertexts) {
    this(ciphertexts, SEGMENT_SIZE);
  }

  ThresholdDecryption(ListHandle ciphertexts, int segmentSize) {
    this.ciphertexts = ciphertexts;
    this.listHash = RecordCodec.hashRecords(ciphertexts.toRecords());
    this.segments = IndexRange.split(ciphertexts.size(), segmentSize);
  }

  /**
   * Returns a share and its proof. {@code authorContext} must hash the election and the trustee.
   */
  public ProvenShare createShare(Hash authorContext, Scalar keyShare) {
    RecordSource share =
        RecordSource.concatenate(
            segments.stream()
                .map(
                    segment -> RecordCodec.storePoints(readFirstPoints(segment).multiply(keyShare)))
                .toList());
    return proveShare(authorContext, keyShare, share);
  }

  /** Returns why {@code share} is invalid, or nothing if it is valid. */
  public Optional<VerificationException> checkShare(AuthoredShare share) {
    return Optional.ofNullable(readShares(List.of(share), (_, _) -> {}).get(share));
  }

  /**
   * Verifies and combines shares in one pass, so that each is transferred and decompressed once.
   *
   * @param committees for each summand of the key, as many shares as its threshold
   * @param plaintextConsumer receives the plaintexts in order, by segments; the caller must discard
   *     them unless the result is empty
   * @return the defect of every invalid share
   */
  public Map<AuthoredShare, VerificationException> combineShares(
      List<List<AuthoredShare>> committees, Consumer<PointArray> plaintextConsumer) {
    LagrangeCombination combination =
        new LagrangeCombination(
            committees.stream()
                .map(shares -> shares.stream().map(AuthoredShare::committeeIndex).toList())
                .toList());
    return readShares(
        committees.stream().flatMap(List::stream).toList(),
        (segment, sharePoints) ->
            plaintextConsumer.accept(
                combination.computePlaintexts(
                    ciphertexts.readPoints(ListHandle.Component.SECOND, segment), sharePoints)));
  }

  /** Proves that {@code share} holds the first points times {@code keyShare}, without a check. */
  public ProvenShare proveShare(Hash authorContext, Scalar keyShare, RecordSource share) {
    Hash shareHash = RecordCodec.hashRecords(share);
    ShareStatement statement =
        ShareStatement.of(authorContext, Point.multiplyGenerator(keyShare), listHash, shareHash);
    Point weightedBase =
        new WeightedSum(statement.hash(), ciphertexts.size(), IndexRange.MAXIMUM_SEGMENT_SIZE)
            .sumPoints(this::readFirstPoints);
    ChaumPedersenProof equality =
        ChaumPedersenProof.prove(statement.hash(), keyShare, weightedBase);
    return new ProvenShare(share, new DecryptionProof(shareHash, equality));
  }

  private PointArray readFirstPoints(IndexRange segment) {
    return ciphertexts.readPoints(ListHandle.Component.FIRST, segment);
  }

  private Map<AuthoredShare, VerificationException> readShares(
      List<AuthoredShare> shares, BiConsumer<IndexRange, List<PointArray>> segmentConsumer) {
    List<ShareReader> readers =
        shares.stream().map(share -> new ShareReader(share, ciphertexts.size(), listHash)).toList();
    List<PointArray> buffers =
        shares.stream().map(_ -> PointArray.allocate(segments.getFirst().size())).toList();
    for (IndexRange segment : segments) {
      List<PointArray> points =
          buffers.stream().map(buffer -> buffer.slice(0, segment.size())).toList();
      PointArray firstPoints = readFirstPoints(segment);
      Parallelism.forEachIndex(
          readers.size(),
          index -> readers.get(index).readSegment(segment, firstPoints, points.get(index)));
      segmentConsumer.accept(segment, points);
    }
    Map<AuthoredShare, VerificationException> defects = new HashMap<>();
    for (int index = 0; index < readers.size(); index++) {
      AuthoredShare share = shares.get(index);
      readers.get(index).findDefect().ifPresent(defect -> defects.put(share, defect));
    }
    return defects;
  }
}
