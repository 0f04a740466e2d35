package org.mixvote.crypto.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.math.Parallelism;

@Timeout(120)
class ArrivalReaderTest {
  private static final int RECORD_COUNT = 1_000_001;

  private final int originalThreadCount = Parallelism.getThreadCount();
  private final byte[] records = new byte[RECORD_COUNT];
  private final CompletableFuture<Void> firstRecordArrival = new CompletableFuture<>();
  private final Set<Thread> readingThreads = ConcurrentHashMap.newKeySet();

  private final RecordSource source =
      new RecordSource() {
        @Override
        public int getRecordSize() {
          return 1;
        }

        @Override
        public int getRecordCount() {
          return RECORD_COUNT;
        }

        @Override
        public CompletableFuture<?> watchRecords(IndexRange range) {
          return range.from() == 0 ? firstRecordArrival : CompletableFuture.allOf();
        }

        @Override
        public byte[] readRecords(int firstIndex, int count) {
          readingThreads.add(Thread.currentThread());
          if (firstIndex == 0 && firstRecordArrival.isCompletedExceptionally()) {
            throw new UncheckedIOException(new IOException("no copy"));
          }
          return RecordSource.wrap(1, records).readRecords(firstIndex, count);
        }
      };

  @AfterEach
  void restoreThreads() {
    Parallelism.setThreadCount(originalThreadCount);
    Thread.interrupted();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void decodesAllOtherRecordsBeforeALateOne(int threadCount) {
    Parallelism.setThreadCount(threadCount);
    new Random(1).nextBytes(records);
    byte[] decoded = new byte[RECORD_COUNT];
    AtomicInteger decodedCount = new AtomicInteger();
    ArrivalReader.decodeRecords(
        source,
        (range, bytes) -> {
          System.arraycopy(bytes, 0, decoded, range.from(), range.size());
          if (decodedCount.addAndGet(range.size()) == RECORD_COUNT - 16_384) {
            firstRecordArrival.complete(null);
          }
        });

    assertThat(decodedCount).hasValue(RECORD_COUNT);
    assertThat(decoded).isEqualTo(records);
    assertThat(readingThreads).containsExactly(Thread.currentThread());
  }

  @Test
  void failedTransferIsReportedByTheRead() {
    firstRecordArrival.completeExceptionally(new IOException("no relay"));

    assertThatThrownBy(() -> ArrivalReader.decodeRecords(source, (_, _) -> {}))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("no copy");
  }

  @Test
  void interruptEndsTheWaitForARecord() {
    Thread caller = Thread.currentThread();

    assertThatThrownBy(() -> ArrivalReader.decodeRecords(source, (_, _) -> caller.interrupt()))
        .isInstanceOf(CancellationException.class);
  }
}
