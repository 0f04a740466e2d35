package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadRetrierTest implements DownloadRetrier.Timer {
  private final DownloadRetrier retrier = new DownloadRetrier(this);
  private final List<Long> delaysSeconds = new ArrayList<>();
  private long nowNanos;

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void sleep(Duration duration) {
    delaysSeconds.add(duration.toSeconds());
    nowNanos += duration.toNanos();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          429 | 60                            | 60  | 6
          503 | Tue, 01 Jan 2030 00:02:00 GMT | 120 | 6
          429 | 999999999999                  | 300 | 6
          503 | 0                             | 1   | 31
          503 | soon                          | 1   | 31
          502 |                               | 1   | 9
          403 | 60                            | 0   | 1
          404 |                               | 0   | 1
          """)
  void waitsAsAskedAndThenFails(
      int statusCode, String retryAfter, long expectedSeconds, int expectedRetryCount) {
    failAlways(createRefusal(statusCode, retryAfter));

    assertThat(delaysSeconds).containsOnly(expectedSeconds).hasSize(expectedRetryCount);
  }

  @Test
  void doublesTheDelayOfARateLimitWithoutRetryAfter() {
    failAlways(createRefusal(429, null));

    assertThat(delaysSeconds).startsWith(1L, 2L, 4L, 8L, 16L, 32L, 60L, 60L);
  }

  @Test
  void outlastsARateLimitThatOtherDownloadsUseUp() throws IOException {
    int retryCount =
        retrier.callWithRetries(
            () -> {
              retrier.callWithRetries(() -> "another file");
              if (delaysSeconds.size() < 100) {
                throw createRefusal(429, "60");
              }
              return delaysSeconds.size();
            });

    assertThat(retryCount).isEqualTo(100);
  }

  @Test
  void waitsOnlyForTheFirstServerThatMayAnswer() {
    IOException combined = new IOException();
    combined.addSuppressed(createRefusal(429, "300"));
    combined.addSuppressed(createRefusal(429, "20"));
    combined.addSuppressed(createRefusal(404, null));

    failAlways(combined);

    assertThat(delaysSeconds).startsWith(0L, 20L, 20L);
  }

  @Test
  void retriesARefusedConnectionOnlyAfterASuccess() throws IOException {
    failAlways(new RequestFailedException("refused", new ConnectException()));
    assertThat(delaysSeconds).containsExactly(0L);
    failAlways(new RequestFailedException("reset", new SocketException()));
    assertThat(delaysSeconds).hasSize(9);

    retrier.callWithRetries(() -> "a file");

    failAlways(new RequestFailedException("refused", new ConnectException()));
    assertThat(delaysSeconds).hasSize(9);
  }

  private void failAlways(IOException failure) {
    delaysSeconds.clear();
    assertThatThrownBy(
            () ->
                retrier.callWithRetries(
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);
  }

  private static IOException createRefusal(int statusCode, String retryAfter) {
    MultiMap headers =
        MultiMap.caseInsensitiveMultiMap().add("Date", "Tue, 01 Jan 2030 00:00:00 GMT");
    if (retryAfter != null) {
      headers.add("Retry-After", retryAfter);
    }
    return new IOException(HttpStatusException.fromResponse(statusCode, headers, Buffer.buffer()));
  }
}
