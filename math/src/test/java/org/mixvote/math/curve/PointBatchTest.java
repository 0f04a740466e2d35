package org.mixvote.math.curve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PointBatchTest {
  @Test
  void secretLoadTakesIdentitiesFromTheMasksAndNotFromTheCoordinates() {
    long[] publicPoints = PackedPoints.allocate(3);
    publicPoints[PackedPoints.getOffset(1) + PackedPoints.Y_OFFSET] = 1;
    PointBatch batch = new PointBatch();
    batch.load(publicPoints, 0, 3, 0);
    int[] identityMasks = batch.getIdentityMasks();

    batch.loadSecret(PackedPoints.allocate(3), 3, 1, identityMasks);

    assertThat(identityMasks).containsExactly(~0b010);
    assertThat(batch.getIdentityMasks()).containsExactly(~0b010);
  }
}
