package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.crypto.records.RecordCodec.compressPoints;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Hash;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

class DiskPointCacheTest {
  private static final Hash KEY = Hash.compute();
  private static final PointArray POINTS = PointArray.of(List.of(Point.IDENTITY, Point.GENERATOR));

  private final AtomicInteger computationCount = new AtomicInteger();

  @Test
  void recomputesAndRepairsDamagedFile(@TempDir Path directory) throws IOException {
    assertComputationCountAfterRead(directory, 1);
    Path file = directory.resolve(KEY.toHex() + ".points");
    byte[] intact = Files.readAllBytes(file);
    byte[] otherVersion = intact.clone();
    otherVersion[0] = 2;
    byte[] otherValidPoint = intact.clone();
    Point.GENERATOR.negate().encodeAffine(otherValidPoint, intact.length - 68, intact.length - 36);

    int expectedCount = 1;
    for (byte[] damaged : List.of(otherVersion, otherValidPoint, Arrays.copyOf(intact, 100))) {
      Files.write(file, damaged);
      expectedCount++;
      assertComputationCountAfterRead(directory, expectedCount);
      assertComputationCountAfterRead(directory, expectedCount);
    }
  }

  @Test
  void continuesWithoutWritableDirectory(@TempDir Path directory) throws IOException {
    Path regularFile = Files.createFile(directory.resolve("cache"));

    assertComputationCountAfterRead(regularFile, 1);
    assertComputationCountAfterRead(regularFile, 2);
  }

  private void assertComputationCountAfterRead(Path directory, int expectedCount) {
    Supplier<PointArray> computation =
        () -> {
          computationCount.incrementAndGet();
          return POINTS;
        };
    PointArray points = new DiskPointCache(directory).getOrCompute(KEY, POINTS.size(), computation);
    assertThat(compressPoints(points)).isEqualTo(compressPoints(POINTS));
    assertThat(computationCount).hasValue(expectedCount);
  }
}
