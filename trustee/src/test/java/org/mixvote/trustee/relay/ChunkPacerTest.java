package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChunkPacerTest {
  private static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(1);

  private final AtomicLong clockNanos = new AtomicLong();
  private final ChunkPacer pacer = new ChunkPacer(2, RECEIPT_TIMEOUT, clockNanos::get);
  private final List<Integer> releasedChunks = new ArrayList<>();

  @BeforeEach
  void requestChunks() {
    for (int sequenceNumber : List.of(0, 1, 9, 3, 5)) {
      var _ =
          pacer
              .awaitRelease(ofMixer(sequenceNumber), sequenceNumber, sequenceNumber, 1)
              .thenRun(() -> releasedChunks.add(sequenceNumber));
    }
  }

  @Test
  void eachReceiptOfARecipientReleasesTheEarliestWaitingChunk() {
    pacer.recordReceipt(ofMixer(7), 1);
    assertThat(releasedChunks).containsExactly(0, 1);

    pacer.recordReceipt(ofMixer(1), 1);
    pacer.recordReceipt(ofMixer(1), 1);
    assertThat(releasedChunks).containsExactly(0, 1, 3);
  }

  @Test
  void withheldReceiptsHoldTheWindowOnlyUntilTheTimeout() {
    clockNanos.set(RECEIPT_TIMEOUT.toNanos());
    pacer.releaseChunks();
    assertThat(releasedChunks).containsExactly(0, 1);

    clockNanos.incrementAndGet();
    pacer.releaseChunks();
    assertThat(releasedChunks).containsExactly(0, 1, 3, 5);
  }

  @Test
  void recipientThatWithholdsReceiptsHoldsOnlyItsShareOfTheWindow() {
    var first = pacer.awaitRelease(ofMixer(0), 2, 2, 1);

    pacer.recordReceipt(ofMixer(1), 1);
    pacer.recordReceipt(ofMixer(3), 3);

    assertThat(first).isNotDone();
    assertThat(releasedChunks).containsExactly(0, 1, 3, 5);
  }

  @Test
  void stoppingLeavesNoRequestWaiting() {
    pacer.stopPacing();

    assertThat(releasedChunks).containsExactly(0, 1, 3, 5, 9);
    assertThat(pacer.awaitRelease(ofMixer(2), 2, 2, 1)).isCompleted();
  }
}
