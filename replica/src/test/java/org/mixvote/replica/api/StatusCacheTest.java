package org.mixvote.replica.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusCacheTest {
  private int second;

  @Test
  void buildsOnceASecondForManyWatchersAndOnceARequestForFew() {
    List<Integer> requestCounts = List.of(3, 5000, 5000, 3, 3);
    int[] buildCounts = new int[requestCounts.size()];
    StatusCache cache = new StatusCache(() -> new byte[buildCounts[second]++], Runnable::run);
    for (second = 0; second < requestCounts.size(); second++) {
      for (int index = 0; index < requestCounts.get(second); index++) {
        assertThat(cache.getDocument(Duration.ofSeconds(second, index).toNanos())).isCompleted();
      }
    }
    assertThat(buildCounts).containsExactly(3, StatusCache.UNCACHED_REQUESTS_PER_SECOND, 1, 1, 3);
  }
}
