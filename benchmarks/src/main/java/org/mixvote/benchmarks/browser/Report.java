package org.mixvote.benchmarks.browser;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.mixvote.benchmarks.browser.Metrics.Interval;

/** Formats the metrics of a phase. */
final class Report {
  private static final List<String> STEP_NAMES =
      List.of("page_load", "sign_in", "cast", "checker_page", "check", "watcher_page", "poll");

  private Report() {}

  static String formatReport(Metrics metrics) {
    Interval total = metrics.computeTotal();
    List<String> steps =
        STEP_NAMES.stream().filter(step -> total.getCount("started." + step) > 0).toList();
    StringBuilder text =
        new StringBuilder(
            "step            started completed error_shown  gave_up  p50_ms  p99_ms  max_ms\n");
    for (String step : steps) {
      Histogram latencies = total.getHistogram(step);
      text.append(
          "%-13s %9s %9s %11s %8s %7s %7s %7s%n"
              .formatted(
                  step,
                  total.getCount("started." + step),
                  latencies.getTotalCount(),
                  total.getCount("error_shown." + step),
                  total.getCount("gave_up." + step),
                  getMillis(latencies, 50),
                  getMillis(latencies, 99),
                  getMillis(latencies, 100)));
    }
    text.append("status_age_p99_ms=").append(getMillis(total.getHistogram("status_age"), 99));
    text.append("\ntimeline: STEP=COMPLETED_PER_SECOND(P99_MS)\n");
    int seconds = 0;
    for (Interval interval : metrics.listIntervals()) {
      text.append("%4ss".formatted(seconds));
      steps.forEach(step -> text.append(formatRate(interval, step)));
      text.append(formatRate(interval, "handshake"))
          .append(
              String.format(
                  Locale.ROOT,
                  " errors=%s generator_cores=%.2f lag_p99_ms=%s%n",
                  countErrors(interval),
                  interval.getCount("generator_cpu_us") / 1e6 / Metrics.INTERVAL_SECONDS,
                  getMillis(interval.getHistogram("scheduling_lag"), 99)));
      seconds += Metrics.INTERVAL_SECONDS;
    }
    return text.append(
            new TreeMap<>(total.counts())
                .entrySet().stream()
                    .filter(count -> !count.getKey().matches("(started|gave_up|error_shown)\\..*"))
                    .map(Map.Entry::toString)
                    .collect(Collectors.joining(" ", "counts: ", "\n")))
        .toString();
  }

  private static String formatRate(Interval interval, String name) {
    Histogram latencies = interval.getHistogram(name);
    return " %s=%s(%s)"
        .formatted(
            name, latencies.getTotalCount() / Metrics.INTERVAL_SECONDS, getMillis(latencies, 99));
  }

  private static long countErrors(Interval interval) {
    return interval.counts().entrySet().stream()
        .filter(count -> count.getKey().startsWith("error."))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static long getMillis(Histogram latencies, double percentile) {
    return latencies.getValueAtPercentile(percentile) / 1000;
  }
}
