package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;

/** Points that are computed on first use. A cancelled call keeps those that it has finished. */
final class LazyCommitments {
  private final AtomicReferenceArray<@Nullable Point> points;
  private final IntFunction<Point> committer;

  LazyCommitments(int count, IntFunction<Point> committer) {
    this.points = new AtomicReferenceArray<>(count);
    this.committer = committer;
  }

  /** Computes the missing points of all {@code groups} in one parallel loop. */
  static void computeTogether(List<LazyCommitments> groups) {
    List<Runnable> tasks =
        groups.stream()
            .flatMap(
                group ->
                    IntStream.range(0, group.points.length())
                        .<Runnable>mapToObj(index -> () -> group.computePoint(index)))
            .toList();
    Parallelism.forEachIndex(tasks.size(), index -> tasks.get(index).run());
  }

  List<Point> computeAll() {
    return Parallelism.mapIndexes(points.length(), this::computePoint);
  }

  Point computePoint(int index) {
    Point point = points.get(index);
    if (point == null) {
      point = committer.apply(index);
      points.set(index, point);
    }
    return point;
  }
}
