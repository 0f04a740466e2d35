package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
  /** A list of less than this fraction of a segment is not worth a thread. */
  private static final int SEGMENT_FRACTION_FOR_THREAD = 16;

  private record Part(Component component, IndexRange segment) {}

  private final CascadeParameters parameters;
  private final ScalarArray c;
  private final PermutedList output;

  /** The sum for each block. */
  private final Map<Part, List<Point>> sumsByPart = new ConcurrentHashMap<>();

  /** Starts its thread with the first task. */
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("block-sums").factory());

  BlockSums(CascadeParameters parameters, ScalarArray c, PermutedList output) {
    this.parameters = parameters;
    this.c = c;
    this.output = output;
  }

  /** Sums a finished segment of the input order in the background. */
  @SuppressWarnings("FutureReturnValueIgnored") // finish() repeats a task that has failed.
  void scheduleSegment(Component component, IndexRange segment) {
    if (Parallelism.getThreadCount() > 1
        && output.size() > parameters.segmentSize() / SEGMENT_FRACTION_FOR_THREAD) {
      executor.submit(
          () ->
              Parallelism.callAtLowPriority(
                  () ->
                      Parallelism.callInterruptibly(
                          () -> sumSegment(List.of(component), segment))));
    }
  }

  /** Lets the background thread end after the scheduled segments. */
  void endScheduling() {
    executor.shutdown();
  }

  void cancelScheduled() {
    executor.shutdownNow();
  }

  /** Computes what is missing at the caller's priority, and returns the sum for each block. */
  List<Ciphertext> finish() {
    cancelScheduled();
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

  /** Stores and returns the sums by block and component. */
  private List<List<Point>> sumSegment(List<Component> components, IndexRange segment) {
    int[][] offsetsByBlock = groupByBlock(segment);
    List<List<Point>> sums =
        Parallelism.mapIndexes(
            offsetsByBlock.length, block -> sumBlock(components, segment, offsetsByBlock[block]));
    for (Component component : components) {
      int index = components.indexOf(component);
      sumsByPart.put(
          new Part(component, segment), sums.stream().map(block -> block.get(index)).toList());
    }
    return sums;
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
