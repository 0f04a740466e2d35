package org.mixvote.crypto.shuffle;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Computes {@code sum k_E,i·h_i} and {@code sum k_E,i·w'_i} by segments, as the reply arrives. They
 * need neither the statement's hash nor the rest of the proof. Thread-safe; a failed read may be
 * retried.
 */
public final class ReplySums {
  private final ShuffleSession session;
  private final CiphertextList output;
  private final RecordSource records;
  private final WeightChain weightChain;
  private final DeferredSums.Weighted deferred;
  private final ScalarArray reply;
  private final Map<IndexRange, ProofSums> segmentSums = new ConcurrentHashMap<>();
  private final Object decodingLock = new Object();
  private int decodedCount;

  /** Computes nothing yet. {@code deferred} is what remains of the preceding shuffles. */
  public ReplySums(
      ShuffleSession session, CiphertextList output, RecordSource records, DeferredSums deferred) {
    RecordLayout.SHUFFLE_REPLY.requireLayout(records, output.size());
    this.session = session;
    this.output = output;
    this.records = records;
    this.weightChain = deferred.getWeightChain();
    this.deferred = deferred.applyWeight(records::computeContentHash);
    this.reply = ScalarArray.allocate(output.size());
  }

  /**
   * Computes further segments until {@code isStopped}, and returns whether all are done.
   *
   * @throws org.mixvote.common.MalformedDataException if the reply is not canonical
   */
  public synchronized boolean computeUntil(BooleanSupplier isStopped) {
    Segments.forEachSegment(
        listRemainingSegments(),
        segment -> {
          if (!isStopped.getAsBoolean()) {
            segmentSums.put(segment, computeSegment(segment));
          }
        });
    return listRemainingSegments().isEmpty();
  }

  synchronized ProofSums computeSums() {
    computeUntil(() -> false);
    return addComputedSegments();
  }

  /** Returns the remaining segments, which must bring the sums to {@code expectedSums}. */
  synchronized DeferredSums deferSegments(Scalar v, ShuffleProof proof, ProofSums expectedSums) {
    Map<IndexRange, DeferredSums.Coefficients> coefficients = new ConcurrentHashMap<>();
    Segments.forEachSegment(
        listRemainingSegments(),
        segment -> {
          ScalarArray k = decodeSegment(segment);
          coefficients.put(
              segment, new DeferredSums.Coefficients(mergeCoefficients(segment, k).orElse(k), k));
        });
    return DeferredSums.of(
        coefficients,
        expectedSums.subtract(addComputedSegments()),
        weightChain.appendShuffle(v, records.computeContentHash(), proof));
  }

  private List<IndexRange> listRemainingSegments() {
    return Segments.splitList(output.size()).stream()
        .filter(segment -> !segmentSums.containsKey(segment))
        .toList();
  }

  private ProofSums addComputedSegments() {
    ProofSums excess = ProofSums.ofOpening(deferred.expectedSums().opening());
    return segmentSums.values().stream().reduce(ProofSums.ZERO, ProofSums::add).subtract(excess);
  }

  private ProofSums computeSegment(IndexRange segment) {
    PointArray h = segment.slice(session.getGenerators());
    CiphertextList list = output.slice(segment);
    ScalarArray k = decodeSegment(segment);
    return mergeCoefficients(segment, k)
        .map(merged -> ProofSums.compute(h, merged, list, k))
        .orElseGet(() -> ProofSums.compute(h, list, k));
  }

  private Optional<ScalarArray> mergeCoefficients(IndexRange segment, ScalarArray k) {
    return deferred.addCoefficients(segment, DeferredSums.Coefficients::ofGenerators, k);
  }

  /** Reads up to the end of {@code segment}, because sources prefetch for ascending reads. */
  private ScalarArray decodeSegment(IndexRange segment) {
    synchronized (decodingLock) {
      if (decodedCount < segment.to()) {
        byte[] bytes = records.readRecords(decodedCount, segment.to() - decodedCount);
        reply.slice(decodedCount, segment.to()).decode(bytes, 0, Scalar.BYTE_COUNT);
        decodedCount = segment.to();
      }
    }
    return segment.slice(reply);
  }
}
