package org.mixvote.administration.proposal;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Orders;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;

/** The requests to the replicas' public listeners that only proposals need. */
public final class ProposalClient implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final Manifest manifest;
  private final List<URI> replicaUrls;
  private final List<HttpEndpoint> endpoints;
  private final Duration timeout;

  public ProposalClient(Manifest manifest, List<URI> replicaUrls, Duration timeout) {
    this.manifest = manifest;
    this.replicaUrls = List.copyOf(replicaUrls);
    this.endpoints = replicaUrls.stream().map(url -> HttpEndpoint.open(vertx, url)).toList();
    this.timeout = timeout;
  }

  /**
   * Returns the schedule that f + 1 replicas report or, with a warning, the commonest one. It is
   * unsigned, but a wrong one can only make the board refuse the proposal.
   *
   * @return empty if no replica answers
   */
  public Optional<CurrentSchedule> fetchSchedule(Consumer<String> warnings) throws IOException {
    List<String> failures = new ArrayList<>();
    ScheduleReports reports = collectReports(_ -> true, timeout, failures::add);
    if (reports.findAgreedSchedule().isEmpty()) {
      warnings.accept(
          "fewer than %s replicas report the same schedule; the failures are %s"
              .formatted(manifest.getLogIdentity().getWeakQuorumSize(), failures));
    }
    return reports.findCommonestSchedule();
  }

  /**
   * Reads the schedule after the entry of {@code receipt}. If enough replicas answer but some lag,
   * it repeats the requests until the timeout.
   */
  public ScheduleReports fetchReportsAfter(Receipt receipt) throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    Duration remaining = timeout;
    while (true) {
      ScheduleReports reports =
          collectReports(status -> isCurrent(status, receipt), remaining, _ -> {});
      if (reports.findAgreedSchedule().isPresent()
          || !reports.hasEnoughReplicas()
          || System.nanoTime() >= deadline) {
        return reports;
      }
      remaining =
          Collections.max(List.of(Duration.ofNanos(deadline - System.nanoTime()), PROBE_TIMEOUT));
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException interruption) {
        throw Futures.convertInterruption(interruption);
      }
    }
  }

  /** A replica that is rejoining or cut off can lack later changes, unless it has the outcome. */
  private static boolean isCurrent(ElectionStatus status, Receipt receipt) {
    return status.replica().logSize() > receipt.getIndex()
        && (status.replica().availability().equals("ready") || status.result() != null);
  }

  /** Asks every replica once, and returns as soon as f + 1 agree. */
  private ScheduleReports collectReports(
      Predicate<ElectionStatus> isCurrent, Duration requestTimeout, Consumer<String> failures)
      throws IOException {
    BlockingQueue<CompletableFuture<ElectionStatus>> replies =
        new ArrayBlockingQueue<>(replicaUrls.size());
    for (HttpEndpoint endpoint : endpoints) {
      CompletableFuture<ElectionStatus> reply =
          StatusClient.fetchStatus(endpoint, requestTimeout)
              .thenApply(status -> StatusClient.requireElection(status, manifest.getElectionId()));
      var _ = reply.whenComplete((_, _) -> replies.add(reply));
    }
    ScheduleReports reports =
        new ScheduleReports(manifest.getLogIdentity().getWeakQuorumSize(), isCurrent);
    for (int index = 0;
        index < endpoints.size() && reports.findAgreedSchedule().isEmpty();
        index++) {
      try {
        reports.addStatus(replies.take().get());
      } catch (ExecutionException failure) {
        failures.accept(String.valueOf(failure.getMessage()));
      } catch (InterruptedException interruption) {
        throw Futures.convertInterruption(interruption);
      }
    }
    return reports;
  }

  /** Returns the verified receipt of {@code entry}. Repeating the call gives the same log index. */
  public Receipt submitEntry(ElectionEntry entry) throws IOException {
    try (BoardConnection connection = BoardConnection.connectPublic(vertx, manifest, replicaUrls)) {
      return Futures.await(connection.submitEntry(entry.toEntry(), timeout));
    } catch (IOException failure) {
      long holderCount =
          Orders.isStored(entry.toEntry(), manifest.getRules()) ? countHolders(entry.toEntry()) : 0;
      if (holderCount == 0) {
        throw failure;
      }
      int requiredCount = manifest.getLogIdentity().getWeakQuorumSize();
      if (!(entry instanceof RescheduleEntry)) {
        throw new VerificationException(
            "order.pending",
            "the board is down or slow. The order is pending at %s of %s replicas, %s"
                .formatted(
                    holderCount,
                    manifest.getReplicas().size(),
                    holderCount < requiredCount
                        ? "so the others can still begin decryption without it. Repeat this command until it is pending at %s, or has a receipt"
                            .formatted(requiredCount)
                        : "and is logged before decryption begins, unless that has already happened. Repeat this command when the board returns, for the receipt"));
      }
      if (holderCount < requiredCount) {
        throw new VerificationException(
            "postponement.pending",
            "the board is down or slow. The postponement is pending at %s of %s replicas, so the others can still close the polls without it. Repeat this command until it is pending at %s, or has a receipt"
                .formatted(holderCount, manifest.getReplicas().size(), requiredCount));
      }
      throw new VerificationException(
          "postponement.pending",
          "the board is down or slow. The postponement is pending at %s of %s replicas, and takes effect if the board returns before the %s closing time, unless another pending postponement is logged first. Repeat this command then, for the receipt%s"
              .formatted(
                  holderCount,
                  manifest.getReplicas().size(),
                  manifest.getRules().suspensionWindowMs() > 0 ? "new" : "current",
                  entry instanceof RescheduleEntry(Reschedule times, _)
                          && times.openingTimeMs()
                              != manifest.getOpeningTime().toInstant().toEpochMilli()
                      ? ". If it delays the opening, the board must return before the new opening time"
                      : ""));
    }
  }

  /** Offers {@code order} to every replica, and counts those that keep it pending. */
  private long countHolders(byte[] order) {
    List<CompletableFuture<Optional<String>>> replies =
        endpoints.stream()
            .map(
                endpoint ->
                    endpoint
                        .post(
                            "/v1/entries?wait=false",
                            order,
                            Receipt.MAXIMUM_BYTE_COUNT,
                            PROBE_TIMEOUT)
                        .handle((_, failure) -> findHolderId(endpoint, failure)))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).distinct().count();
  }

  /** Several URLs can reach one replica. Only one of release 0.2.0 does not state its index. */
  private static Optional<String> findHolderId(HttpEndpoint endpoint, @Nullable Throwable failure) {
    return failure != null
            && Futures.unwrap(failure) instanceof HttpStatusException status
            && status.getErrorCode().equals("postponement_pending")
        ? Optional.of(status.getDetail("replica_index").orElse(endpoint.getBaseUrl().toString()))
        : Optional.empty();
  }

  @Override
  public void close() {
    vertx.close();
  }
}
