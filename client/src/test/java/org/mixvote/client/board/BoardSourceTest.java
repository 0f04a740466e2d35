package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.BoardReader.Responses;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.transport.http.HttpStatusException;

class BoardSourceTest {
  @Test
  void overloadedCopyIsNotRetriedAfterTheRetryTimeout() throws IOException {
    BoardCopy intact = new DirectoryCopy(Path.of("intact"));
    BoardCopy overloaded = new DirectoryCopy(Path.of("overloaded"));
    AtomicInteger attemptCount = new AtomicInteger();

    Responses<BoardCopy> responses =
        BoardSource.fromCopies(List.of(intact, overloaded))
            .callAllCopies(
                copy -> {
                  if (copy.equals(intact)) {
                    return copy;
                  }
                  attemptCount.incrementAndGet();
                  throw new ResourceException(
                      "file.unavailable",
                      "busy",
                      new HttpStatusException(503, "overloaded", "busy"));
                },
                Duration.ZERO);

    assertThat(responses.values()).containsExactly(intact);
    assertThat(attemptCount).hasValue(1);
  }
}
