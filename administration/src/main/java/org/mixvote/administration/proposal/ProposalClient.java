package org.mixvote.administration.proposal;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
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

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final Manifest manifest;
  private final List<URI> replicaUrls;
  private final Duration timeout;

  public ProposalClient(Manifest manifest, List<URI> replicaUrls, Duration timeout) {
    this.manifest = manifest;
    this.replicaUrls = List.copyOf(replicaUrls);
    this.timeout = timeout;
  }

  /**
   * Returns the schedule that f + 1 URLs report or, with a warning, the commonest one. It is
   * unsigned, but a wrong one can only make the board refuse the proposal.
   *
   * @return empty if no replica answers
   */
  public Optional<CurrentSchedule> fetchSchedule(Consumer<String> warnings) throws IOException {
    int requiredCount = manifest.getLogIdentity().getWeakQuorumSize();
    BlockingQueue<CompletableFuture<ElectionStatus>> replies =
        new ArrayBlockingQueue<>(replicaUrls.size());
    for (URI url : replicaUrls) {
      CompletableFuture<ElectionStatus> reply =
          StatusClient.fetchStatus(HttpEndpoint.open(vertx, url), timeout);
      var _ = reply.whenComplete((_, _) -> replies.add(reply));
    }
    List<CurrentSchedule> schedules = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < replicaUrls.size(); index++) {
      try {
        schedules.add(CurrentSchedule.from(replies.take().get()));
        if (Collections.frequency(schedules, schedules.getLast()) >= requiredCount) {
          return Optional.of(schedules.getLast());
        }
      } catch (ExecutionException failure) {
        failures.add(String.valueOf(failure.getMessage()));
      } catch (InterruptedException interruption) {
        throw Futures.convertInterruption(interruption);
      }
    }
    warnings.accept(
        "fewer than %s replicas report the same schedule; the failures are %s"
            .formatted(requiredCount, failures));
    return schedules.stream()
        .max(
            Comparator.comparingInt(
                    (CurrentSchedule schedule) -> Collections.frequency(schedules, schedule))
                .thenComparingInt(CurrentSchedule::rescheduleCount));
  }

  /** Returns the number of postponements that f + 1 URLs report, or else 0. */
  public int fetchRescheduleCount() throws IOException {
    List<String> warnings = new ArrayList<>();
    Optional<CurrentSchedule> schedule = fetchSchedule(warnings::add);
    return warnings.isEmpty() ? schedule.orElseThrow().rescheduleCount() : 0;
  }

  /** Returns the verified receipt of {@code entry}. Repeating the call gives the same log index. */
  public Receipt submitEntry(ElectionEntry entry) throws IOException {
    try (BoardConnection connection = BoardConnection.connectPublic(vertx, manifest, replicaUrls)) {
      return Futures.await(connection.submitEntry(entry.toEntry(), timeout));
    } catch (IOException failure) {
      long holderCount = entry instanceof RescheduleEntry ? countHolders(entry.toEntry()) : 0;
      if (holderCount == 0) {
        throw failure;
      }
      throw new VerificationException(
          "postponement.pending",
          "the board is down. The postponement is pending at %s of %s replicas, and takes effect if the board returns before the %s closing time. Repeat this command then, for the receipt"
              .formatted(
                  holderCount,
                  manifest.getReplicas().size(),
                  manifest.getRules().suspensionWindowMs() > 0 ? "new" : "current"));
    }
  }

  /** Offers {@code postponement} to every replica, and counts those that keep it pending. */
  private long countHolders(byte[] postponement) {
    List<CompletableFuture<Boolean>> replies =
        replicaUrls.stream()
            .map(
                url ->
                    HttpEndpoint.open(vertx, url)
                        .post(
                            "/v1/entries", postponement, Receipt.MAXIMUM_BYTE_COUNT, PROBE_TIMEOUT)
                        .handle((_, failure) -> isPending(failure)))
            .toList();
    return replies.stream().filter(CompletableFuture::join).count();
  }

  private static boolean isPending(@Nullable Throwable failure) {
    return failure != null
        && Futures.unwrap(failure) instanceof HttpStatusException status
        && status.getErrorCode().equals("postponement_pending");
  }

  @Override
  public void close() {
    vertx.close();
  }
}
