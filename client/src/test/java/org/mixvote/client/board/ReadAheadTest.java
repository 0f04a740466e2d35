package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.mixvote.audit.source.ItemLoader;

class ReadAheadTest {
  private static final int ITEM_COUNT = 20;

  private final Thread reader = Thread.currentThread();

  @Test
  void loadsAheadOnlyWhileItemsAreFast() throws IOException {
    assertThat(readLastItem(Duration.ZERO, _ -> Thread.currentThread())).isNotEqualTo(reader);
    assertThat(readLastItem(Duration.ofSeconds(20), _ -> Thread.currentThread())).isEqualTo(reader);
  }

  @Test
  void itemThatTimedOutBesideOthersIsLoadedAgain() throws IOException {
    ItemLoader<Thread> loader =
        _ -> {
          if (!Thread.currentThread().equals(reader)) {
            throw new IOException("injected timeout");
          }
          return reader;
        };

    assertThat(readLastItem(Duration.ofSeconds(30), loader)).isEqualTo(reader);
  }

  /** Reads all items in order, each of which takes {@code loadDuration}. */
  private static Thread readLastItem(Duration loadDuration, ItemLoader<Thread> loader)
      throws IOException {
    AtomicLong clockNanos = new AtomicLong();
    ReadAhead<Thread> items =
        new ReadAhead<>(
            ITEM_COUNT,
            16,
            index -> {
              clockNanos.addAndGet(loadDuration.toNanos());
              return loader.loadItem(index);
            },
            clockNanos::get);
    for (int index = 0; index < ITEM_COUNT - 1; index++) {
      items.readItem(index);
    }
    return items.readItem(ITEM_COUNT - 1);
  }
}
