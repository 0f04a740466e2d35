package org.mixvote.replica.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.Forecast;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the forecast to the step log whenever the number of shuffles changes. Thread-safe. */
public final class ForecastLog {
  private static final Logger LOGGER = LoggerFactory.getLogger("mixvote.step");

  record ForecastRecord(String trustee, int stepCount, long timeMs, @Nullable Long resultTimeMs) {}

  private final TrusteeId trustee;
  private final Function<ElectionSnapshot, @Nullable Forecast> forecastSource;
  private final Executor executor;
  private final AtomicInteger loggedStepCount = new AtomicInteger(-1);

  public ForecastLog(
      TrusteeId trustee,
      Function<ElectionSnapshot, @Nullable Forecast> forecastSource,
      Executor executor) {
    this.trustee = trustee;
    this.forecastSource = forecastSource;
    this.executor = executor;
  }

  public void recordSnapshot(ElectionSnapshot snapshot) {
    int stepCount = snapshot.cascade().map(cascade -> cascade.getShuffles().size()).orElse(-1);
    if (loggedStepCount.getAndSet(stepCount) != stepCount) {
      executor.execute(() -> logForecast(snapshot));
    }
  }

  private void logForecast(ElectionSnapshot snapshot) {
    Forecast forecast = forecastSource.apply(snapshot);
    if (forecast != null) {
      ForecastRecord event =
          new ForecastRecord(
              trustee.toString(),
              forecast.stepCount(),
              snapshot.clock().timeMs(),
              forecast.resultTimeMs());
      LOGGER.info("forecast {}", new String(Json.encode(event), UTF_8));
    }
  }
}
