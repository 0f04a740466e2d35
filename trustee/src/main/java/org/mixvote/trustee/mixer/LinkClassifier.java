package org.mixvote.trustee.mixer;

import io.vertx.core.Vertx;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this mixer's link is slow, from its operator's setting or from probes between the
 * key ceremony and the close. Without either, it is not.
 */
final class LinkClassifier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkClassifier.class);

  /** A smaller shuffle crosses a slow link in about a second. */
  private static final int MINIMUM_PROBED_ROLL_SIZE = 500_000;

  /** Other mixers' probes lower a result, so a slow one is repeated. */
  private static final int MAXIMUM_PROBE_COUNT = 5;

  /** Spreads the probes of mixers that start together. */
  private static final long MAXIMUM_DELAY_MS = 90_000;

  /** No probe starts this close to the closing time. */
  private static final long CLOSING_MARGIN_MS = 60_000;

  private final MixerConfiguration configuration;

  /** Elections without an allowance keep their schedule. */
  private final boolean hasAllowance;

  private OptionalInt rateMbps;
  private boolean isDecided;
  private @Nullable Thread thread;

  LinkClassifier(MixerConfiguration configuration) {
    this.configuration = configuration;
    hasAllowance = configuration.manifest().getRules().cascade().allowanceMs().isPresent();
    rateMbps = configuration.linkRateMbps();
  }

  /** Every later call returns the same, so that a mixer has only one first {@code Ready}. */
  synchronized boolean isSlow() {
    isDecided = true;
    return hasAllowance && rateMbps.orElse(Integer.MAX_VALUE) < LinkProbe.SLOW_RATE_MBPS;
  }

  synchronized Optional<Integer> findRateMbps() {
    return rateMbps.stream().boxed().findFirst();
  }

  synchronized void startMeasuring(Vertx vertx, Supplier<Optional<ElectionSnapshot>> snapshots) {
    Manifest manifest = configuration.manifest();
    boolean needsRate = hasAllowance && manifest.getRollSize() >= MINIMUM_PROBED_ROLL_SIZE;
    if (rateMbps.isEmpty() && (needsRate || configuration.alwaysMeasuresLink())) {
      thread =
          Thread.ofPlatform().name("link-probe").daemon().start(() -> runProbes(vertx, snapshots));
    }
  }

  @Override
  public synchronized void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void runProbes(Vertx vertx, Supplier<Optional<ElectionSnapshot>> snapshots) {
    int bestMbps = 0;
    int probeCount = 0;
    while (probeCount < MAXIMUM_PROBE_COUNT && bestMbps < LinkProbe.SLOW_RATE_MBPS) {
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(MAXIMUM_DELAY_MS));
      } catch (InterruptedException _) {
        return;
      }
      Optional<LinkProbe.Rates> rates =
          snapshots
              .get()
              .filter(LinkClassifier::allowsProbe)
              .flatMap(
                  _ ->
                      LinkProbe.measureRates(
                          vertx,
                          configuration.manifest(),
                          configuration.addresses(),
                          configuration.key()));
      if (rates.isPresent()) {
        int downloadMbps = (int) rates.get().downloadMbps();
        int uploadMbps = (int) rates.get().uploadMbps();
        LOGGER.info("the link receives {} Mbit/s and sends {} Mbit/s", downloadMbps, uploadMbps);
        probeCount++;
        bestMbps = Math.max(bestMbps, Math.min(downloadMbps, uploadMbps));
        recordRate(bestMbps);
      }
    }
  }

  private synchronized void recordRate(int measuredMbps) {
    if (!isDecided) {
      rateMbps = OptionalInt.of(measuredMbps);
    }
  }

  private static boolean allowsProbe(ElectionSnapshot snapshot) {
    return snapshot.getElectionKey().isPresent()
        && !snapshot.schedule().hasClosed()
        && System.currentTimeMillis() < snapshot.schedule().closingTimeMs() - CLOSING_MARGIN_MS;
  }
}
