package org.mixvote.benchmarks.browser;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.participant.AddressBook;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one generator's share of a phase, with open-loop Poisson arrivals. */
@Command(
    name = "phase",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs browsers, and writes NAME-INDEX.json. Loads are for all generators together.")
final class PhaseCommand implements Callable<Integer> {
  private static final int SIMULATED_REPLICA_COUNT = 7;

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Option(names = "--directory", description = "Holds addresses.json and the ballots.")
  private Path directory = Path.of(".");

  @Option(names = "--generator-index")
  private int generatorIndex;

  @Option(names = "--generator-count")
  private int generatorCount = 1;

  @Option(names = "--start-time", description = "Epoch seconds; 0 starts at once.")
  private long startEpochSeconds;

  @Option(names = "--duration", description = "Seconds of arrivals at each rate of a series.")
  private int stepSeconds = 60;

  @Option(names = "--voters", split = ",", description = "Voters a second: one rate, or a series.")
  private List<Double> voterRates = List.of(0.0);

  @Option(
      names = "--checkers",
      split = ",",
      description = "Receipt checks a second, of earlier phases' ballots: one rate, or a series.")
  private List<Double> checkerRates = List.of();

  @Option(names = "--watchers", description = "Open count pages.")
  private int watcherCount;

  @Option(
      names = "--watcher-generators",
      description = "The last generators, which then run all watchers and delay no voter.")
  private int watcherGeneratorCount;

  @Option(names = "--poll-speedup", description = "Each watcher sends the polls of this many.")
  private int pollSpeedup = 1;

  @Option(names = "--ramp-duration", description = "Seconds over which the watchers arrive.")
  private int rampSeconds = 30;

  @Option(names = "--think-time", description = "Seconds before the sign-in, the cast and a check.")
  private double thinkSeconds = 13;

  @Option(names = "--think-spread", description = "Up to this many more seconds, at random.")
  private double thinkSpreadSeconds;

  @Option(names = "--page-host", description = "A host of the page; default: every replica.")
  private List<URI> pageHosts = List.of();

  @Option(names = "--old-page", description = "Hedge and retry as the page of release 0.2.0 does.")
  private boolean usesOldPage;

  @Option(names = "--no-page", description = "Omit the requests to the page's host.")
  private boolean omitsPage;

  @Option(names = "--status-host", description = "A cache of the signed status.")
  private List<URI> statusHosts = List.of();

  @Option(names = "--target-replica", description = "Send it the requests of seven replicas.")
  private @Nullable Integer targetReplicaIndex;

  @Option(names = "--carrier-fraction", description = "Browsers that share two /24 networks.")
  private double carrierFraction = 0.1;

  @Option(names = "--no-proxy-header", description = "For replicas that do not trust this host.")
  private boolean omitsProxyHeader;

  private record Arrival(long offsetNanos, Function<Visit, CompletableFuture<?>> behavior) {}

  private final List<Arrival> arrivals = new ArrayList<>();
  private long startNanos;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Browser.Servers servers = readServers();
    planArrivals(new BallotStore(directory, generatorIndex));
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            Runtime.getRuntime().availableProcessors(), NioIoHandler.newFactory());
    long delayMs = Math.max(0, startEpochSeconds * 1000 - System.currentTimeMillis());
    startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    Metrics metrics = new Metrics(startNanos);
    try {
      sampleCpuTime(loops.next(), metrics);
      runArrivals(loops, metrics, servers);
    } finally {
      Files.writeString(
          directory.resolve(name + "-" + generatorIndex + ".json"), metrics.toJson().encode());
      System.out.print(Report.formatReport(metrics));
      loops.shutdownGracefully(0, 10, TimeUnit.SECONDS).await();
    }
    return 0;
  }

  private Browser.Servers readServers() throws IOException {
    List<InetSocketAddress> replicas =
        resolveUrls(AddressBook.read(directory.resolve("addresses.json")).getPublicUrls());
    int requiredStatementCount = (replicas.size() - 1) / 3 + 1;
    if (targetReplicaIndex != null) {
      replicas = Collections.nCopies(SIMULATED_REPLICA_COUNT, replicas.get(targetReplicaIndex));
    }
    List<InetSocketAddress> hosts = pageHosts.isEmpty() ? replicas : resolveUrls(pageHosts);
    return new Browser.Servers(
        replicas,
        omitsPage ? List.of() : hosts,
        resolveUrls(statusHosts),
        requiredStatementCount,
        !omitsProxyHeader,
        carrierFraction);
  }

  private static List<InetSocketAddress> resolveUrls(List<URI> urls) {
    return urls.stream()
        .map(url -> new InetSocketAddress(url.getHost(), url.getPort() < 0 ? 443 : url.getPort()))
        .toList();
  }

  private void planArrivals(BallotStore ballots) {
    int phaseSeconds = stepSeconds * Math.max(voterRates.size(), checkerRates.size());
    int[] savedIndexes = ballots.listAcknowledgedIndexes();
    for (int step = 0; step < voterRates.size(); step++) {
      int count = computeShare(voterRates.get(step) * stepSeconds);
      int firstIndex = ballots.reserveBallots(count);
      for (int index = firstIndex; index < firstIndex + count; index++) {
        int ballotIndex = index;
        addArrival(step * stepSeconds, stepSeconds, visit -> visit.castVote(ballots, ballotIndex));
      }
    }
    for (int step = 0; step < checkerRates.size(); step++) {
      for (int count = computeShare(checkerRates.get(step) * stepSeconds); count > 0; count--) {
        if (savedIndexes.length == 0) {
          throw new IllegalArgumentException(
              "--checkers needs an earlier phase that saved ballots");
        }
        int index = savedIndexes[ThreadLocalRandom.current().nextInt(savedIndexes.length)];
        addArrival(
            step * stepSeconds,
            stepSeconds,
            visit -> visit.checkReceipt(ballots.getLogIndex(index), ballots.getBallot(index)));
      }
    }
    for (int count = computeWatcherShare(); count > 0; count--) {
      addArrival(
          0,
          rampSeconds,
          visit ->
              visit.watchStatus(startNanos + TimeUnit.SECONDS.toNanos(phaseSeconds), pollSpeedup));
    }
    arrivals.sort((first, second) -> Long.compare(first.offsetNanos(), second.offsetNanos()));
  }

  private int computeShare(double totalCount) {
    int sharingCount = generatorCount - watcherGeneratorCount;
    return generatorIndex < sharingCount ? (int) Math.round(totalCount / sharingCount) : 0;
  }

  private int computeWatcherShare() {
    if (watcherGeneratorCount == 0) {
      return computeShare(watcherCount);
    }
    boolean runsWatchers = generatorIndex >= generatorCount - watcherGeneratorCount;
    return runsWatchers ? watcherCount / watcherGeneratorCount : 0;
  }

  private void addArrival(
      int startSeconds, int periodSeconds, Function<Visit, CompletableFuture<?>> behavior) {
    double seconds = startSeconds + ThreadLocalRandom.current().nextDouble(periodSeconds);
    arrivals.add(new Arrival((long) (seconds * 1e9), behavior));
  }

  private void runArrivals(EventLoopGroup loops, Metrics metrics, Browser.Servers servers)
      throws InterruptedException {
    CountDownLatch activeVisits = new CountDownLatch(arrivals.size());

    for (Arrival arrival : arrivals) {
      long dueNanos = startNanos + arrival.offsetNanos();
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      EventLoop loop = loops.next();
      var _ =
          CompletableFuture.completedFuture(arrival)
              .thenComposeAsync(
                  _ -> {
                    metrics.recordLatency("scheduling_lag", dueNanos);
                    Browser browser = new Browser(loop, metrics, servers);
                    Page page =
                        usesOldPage ? new HedgingPage(browser) : new CollectingPage(browser);
                    return arrival
                        .behavior()
                        .apply(new Visit(page, dueNanos, this::chooseThinkTime));
                  },
                  loop)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null && !(failure.getCause() instanceof Exchange.Failure)) {
                      metrics.addCount("GENERATOR_FAILURE[" + failure.getCause() + "]");
                    }
                    activeVisits.countDown();
                  });
    }
    activeVisits.await();
  }

  private Duration chooseThinkTime() {
    double seconds = thinkSeconds + thinkSpreadSeconds * ThreadLocalRandom.current().nextDouble();
    return Duration.ofMillis((long) (seconds * 1000));
  }

  private static void sampleCpuTime(EventLoop loop, Metrics metrics) {
    AtomicLong previousMicros = new AtomicLong(readCpuMicros());
    var _ =
        loop.scheduleAtFixedRate(
            () -> {
              long micros = readCpuMicros();
              metrics.addCount("generator_cpu_us", micros - previousMicros.getAndSet(micros));
            },
            250,
            500,
            TimeUnit.MILLISECONDS);
  }

  private static long readCpuMicros() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / 1000;
  }
}
