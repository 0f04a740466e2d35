package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.ListHandle.Component;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.ScalarArray;

/**
 * The sums {@code <c, block k of w'>} of the base argument. They depend on no challenge, so idle
 * cores compute them while the input still arrives.
 */
final class BlockSums {
  private record Part(Component component, IndexRange segment) {}

  private final CascadeParameters parameters;
  private final ScalarArray c;
  private final PermutedList output;

  /** The sum for each block. */
  private final Map<Part, List<Point>> sumsByPart = new ConcurrentHashMap<>();

  BlockSums(CascadeParameters parameters, ScalarArray c, PermutedList output) {
    this.parameters = parameters;
    this.c = c;
    this.output = output;
  }

  /** Computes what is missing, and returns the sum for each block. */
  List<Ciphertext> finish() {
    int blockCount = parameters.dimensions().getBlockCount();
    List<Ciphertext> sums = new ArrayList<>(Collections.nCopies(blockCount, Ciphertext.IDENTITY));
    for (IndexRange segment : parameters.splitList()) {
      List<Component> missing =
          Arrays.stream(Component.values())
              .filter(component -> !sumsByPart.containsKey(new Part(component, segment)))
              .toList();
      if (!missing.isEmpty()) {
        sumSegment(missing, segment);
      }
      List<Point> first = getSums(Component.FIRST, segment);
      List<Point> second = getSums(Component.SECOND, segment);
      for (int block = 0; block < blockCount; block++) {
        sums.set(block, sums.get(block).add(new Ciphertext(first.get(block), second.get(block))));
      }
    }
    return sums;
  }

  private List<Point> getSums(Component component, IndexRange segment) {
    return Objects.requireNonNull(sumsByPart.get(new Part(component, segment)));
  }

  /** Sums a segment of the input order, whose {@code components} must be re-encrypted. */
  void sumSegment(List<Component> components, IndexRange segment) {
    // In sequence: a worker that took a whole block would be lost to the shuffle for too long.
    List<List<Point>> sums =
        Arrays.stream(groupByBlock(segment))
            .map(offsets -> sumBlock(components, segment, offsets))
            .toList();
    for (Component component : components) {
      int index = components.indexOf(component);
      sumsByPart.put(
          new Part(component, segment), sums.stream().map(block -> block.get(index)).toList());
    }
  }

  private List<Point> sumBlock(List<Component> components, IndexRange segment, int[] offsets) {
    int[] maskIndexes = new int[offsets.length];
    Arrays.setAll(
        maskIndexes, index -> output.outputIndexes()[segment.from() + offsets[index]] % c.size());
    return MultiScalarMultiplication.computeAll(
        components.stream()
            .map(component -> output.points().readPoints(component, segment).gather(offsets))
            .toList(),
        c.gather(maskIndexes));
  }

  /** Returns, for each block, the offsets in {@code segment} of the ciphertexts that go to it. */
  private int[][] groupByBlock(IndexRange segment) {
    int[] outputIndexes = output.outputIndexes();
    int blockSize = c.size();
    int[] counts = new int[parameters.dimensions().getBlockCount()];
    for (int index = segment.from(); index < segment.to(); index++) {
      counts[outputIndexes[index] / blockSize]++;
    }
    int[][] offsets = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int index = segment.to() - 1; index >= segment.from(); index--) {
      int block = outputIndexes[index] / blockSize;
      offsets[block][--counts[block]] = index - segment.from();
    }
    return offsets;
  }
}
