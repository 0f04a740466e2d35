package org.mixvote.crypto.bayergroth;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.ListHandle.Component;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.ScalarArray;

/**
 * The sums {@code <c, block k of w'>} of the base argument. They depend on no challenge, so idle
 * cores compute them while the input still arrives.
 */
final class BlockSums {
  /** The ciphertexts of a segment of the input order that go to one block of the output. */
  private record Part(Component component, IndexRange segment, int block) {}

  private final CascadeParameters parameters;
  private final ScalarArray c;
  private final PermutedList output;

  private final Map<Part, Point> sumsByPart = new ConcurrentHashMap<>();

  BlockSums(CascadeParameters parameters, ScalarArray c, PermutedList output) {
    this.parameters = parameters;
    this.c = c;
    this.output = output;
  }

  /** Computes what is missing, and returns the sum for each block. */
  List<Ciphertext> finish() {
    List<IndexRange> segments = parameters.splitList();
    return Parallelism.mapIndexes(
        parameters.dimensions().getBlockCount(),
        block ->
            Parallelism.<IndexRange, Ciphertext>mapSegments(
                    segments, segment -> () -> computeSum(segment, block))
                .stream()
                .reduce(Ciphertext.IDENTITY, Ciphertext::add));
  }

  /** Sums a segment of the input order, whose {@code component} must be re-encrypted. */
  void sumSegment(Component component, IndexRange segment) {
    // In sequence: a worker that took a whole block would be lost to the shuffle for too long.
    for (int block = 0; block < parameters.dimensions().getBlockCount(); block++) {
      sumMissingParts(List.of(component), segment, block);
    }
  }

  private Ciphertext computeSum(IndexRange segment, int block) {
    sumMissingParts(List.of(Component.values()), segment, block);
    return new Ciphertext(
        getSum(new Part(Component.FIRST, segment, block)),
        getSum(new Part(Component.SECOND, segment, block)));
  }

  private Point getSum(Part part) {
    return Objects.requireNonNull(sumsByPart.get(part));
  }

  private void sumMissingParts(List<Component> components, IndexRange segment, int block) {
    List<Component> missing =
        components.stream()
            .filter(component -> !sumsByPart.containsKey(new Part(component, segment, block)))
            .toList();
    if (missing.isEmpty()) {
      return;
    }
    int[] offsets = listOffsets(segment, block);
    int[] maskIndexes = new int[offsets.length];
    Arrays.setAll(
        maskIndexes,
        index -> output.outputIndexes()[segment.from() + offsets[index]] - block * c.size());
    List<Point> sums =
        MultiScalarMultiplication.computeGathered(
            missing.stream()
                .map(component -> output.points().readPoints(component, segment))
                .toList(),
            offsets,
            c.gather(maskIndexes));
    for (int index = 0; index < missing.size(); index++) {
      sumsByPart.put(new Part(missing.get(index), segment, block), sums.get(index));
    }
  }

  /** Returns the offsets in {@code segment} of the ciphertexts that go to {@code block}. */
  private int[] listOffsets(IndexRange segment, int block) {
    int[] outputIndexes = output.outputIndexes();
    int first = block * c.size();
    int last = first + c.size() - 1;
    int[] offsets = new int[segment.size()];
    int count = 0;
    for (int offset = 0; offset < offsets.length; offset++) {
      int outputIndex = outputIndexes[segment.from() + offset];
      offsets[count] = offset;
      // A branch on the block would be unpredictable.
      count += ~((outputIndex - first) | (last - outputIndex)) >>> (Integer.SIZE - 1);
    }
    return Arrays.copyOf(offsets, count);
  }
}
