package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BufferingPrefetcherTest {
  private static final int ITEM_COUNT = 100;
  private static final int BUFFER_ITEM_COUNT = 20;
  private static final int MISSING_INDEX = 60;

  private final Queue<Integer> loadedIndexes = new ConcurrentLinkedQueue<>();
  private final Semaphore loads = new Semaphore(0);
  private final BufferingPrefetcher<Integer> prefetcher =
      new BufferingPrefetcher<>(ITEM_COUNT, BUFFER_ITEM_COUNT, 4, this::loadItem);

  @Test
  void fillsItsBufferWithoutFurtherRequests() throws Exception {
    assertThat(prefetcher.loadItem(0)).isZero();
    loads.acquire(1 + BUFFER_ITEM_COUNT);

    assertThat(prefetcher.loadItem(90)).isEqualTo(90);
    assertThat(loadedIndexes.stream().sorted())
        .containsExactlyElementsOf(
            IntStream.concat(IntStream.rangeClosed(0, BUFFER_ITEM_COUNT), IntStream.of(90))
                .boxed()
                .toList());
  }

  @Test
  void failureConcernsOnlyItsItemAndASecondRequestLoadsAgain() throws IOException {
    for (int index = 0; index < ITEM_COUNT; index++) {
      if (index != MISSING_INDEX) {
        assertThat(prefetcher.loadItem(index)).isEqualTo(index);
      }
    }
    assertThatThrownBy(() -> prefetcher.loadItem(MISSING_INDEX)).hasMessage("injected failure");
    assertThat(loadedIndexes)
        .filteredOn(index -> index != MISSING_INDEX)
        .hasSize(ITEM_COUNT - 1)
        .doesNotHaveDuplicates();

    assertThat(prefetcher.loadItem(5)).isEqualTo(5);
    assertThat(loadedIndexes).filteredOn(index -> index == 5).hasSize(2);
  }

  @Test
  void failureBeforeARequestIsNotItsResult() throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    BufferingPrefetcher<Integer> serial =
        new BufferingPrefetcher<>(
            3,
            3,
            1,
            index -> loadItem(index == 1 && !hasFailed.getAndSet(true) ? MISSING_INDEX : index));
    assertThat(serial.loadItem(0)).isZero();
    // The last load starts after the failed one has ended.
    loads.acquire(3);

    assertThat(serial.loadItem(1)).isEqualTo(1);
  }

  @Test
  void closedPrefetcherLoadsOnlyRequestedItems() throws IOException {
    prefetcher.close();

    assertThat(prefetcher.loadItem(1)).isEqualTo(1);
    assertThat(loadedIndexes).containsExactly(1);
  }

  private Integer loadItem(int index) throws IOException {
    loadedIndexes.add(index);
    loads.release();
    if (index == MISSING_INDEX) {
      throw new IOException("injected failure");
    }
    return index;
  }
}
