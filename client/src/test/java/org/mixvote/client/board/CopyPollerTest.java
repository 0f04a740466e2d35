package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.BoardReader.CopyCall;
import org.mixvote.audit.source.BoardReader.Responses;
import org.mixvote.audit.source.DirectoryCopy;

@Timeout(120)
class CopyPollerTest {
  private final BoardCopy fast = new DirectoryCopy(Path.of("fast"));
  private final BoardCopy slow = new DirectoryCopy(Path.of("slow"));
  private final CopyPoller<String> poller = new CopyPoller<>(List.of(fast, slow), Duration.ZERO);

  @Test
  void silentCopyIsAskedOnceAndItsLateResponseCounts() throws IOException {
    assertThat(poller.pollCopies(copy -> copy.getLocation("")).values())
        .containsExactlyInAnyOrder("fast", "slow");
    CompletableFuture<String> lateResponse = new CompletableFuture<>();
    AtomicInteger slowRequestCount = new AtomicInteger();
    CopyCall<String> call =
        copy -> {
          if (copy.equals(fast)) {
            return "stale";
          }
          slowRequestCount.incrementAndGet();
          return lateResponse.join();
        };

    for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
      Responses<String> responses = poller.pollCopies(call);
      assertThat(responses.values()).containsExactly("stale");
      assertThat(responses.failures())
          .map(Throwable::getMessage)
          .containsExactly("slow/checkpoint: no response yet");
    }
    lateResponse.complete("current");
    Responses<String> responses;
    do {
      responses = poller.pollCopies(call);
    } while (!responses.values().contains("current"));

    assertThat(slowRequestCount).hasValue(1);
    assertThat(poller.stopPolling()).as("the late response is to an earlier request").isTrue();
    assertThat(poller.stopPolling()).isFalse();
  }

  @Test
  void pollThatEveryCopyAnswersNeedsNoRepetition() throws IOException {
    poller.pollCopies(copy -> copy.getLocation(""));

    assertThat(poller.stopPolling()).isFalse();
  }

  @Test
  void pollWithoutAValidResponseNamesEveryFailure() throws IOException {
    poller.pollCopies(copy -> copy.getLocation(""));

    assertThatThrownBy(
            () ->
                poller.pollCopies(
                    copy -> {
                      throw new IOException(copy.getLocation("") + " failed");
                    }))
        .hasMessageContainingAll("fast failed", "slow failed");
  }
}
