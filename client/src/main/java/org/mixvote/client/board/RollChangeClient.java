package org.mixvote.client.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;

/**
 * Logs roll changes in order. It sends one run at a time, to the leader if that answers, because
 * entries that a follower forwards can overtake each other. Not thread-safe.
 */
public final class RollChangeClient implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAXIMUM_REPLY_BYTE_COUNT = 4 << 20;

  /** Leaves space for the count and the length of each entry. */
  private static final int MAXIMUM_RUN_BYTE_COUNT =
      RollChangeReply.MAXIMUM_BODY_BYTE_COUNT
          - (1 + RollChangeReply.MAXIMUM_ENTRY_COUNT) * Integer.BYTES;

  /** The final result of one entry. */
  public sealed interface Result {
    /** The receipt is verified. */
    record Logged(Receipt receipt) implements Result {}

    /** At least f + 1 replicas gave this code. */
    record Refused(RejectionCode code) implements Result {}
  }

  @SuppressWarnings("ArrayRecordComponent") // Equal only to itself, by its index.
  private record PendingEntry(int index, byte[] bytes, Map<HttpCopy, RejectionCode> refusals) {}

  private final CheckpointVerifier verifier;
  private final List<HttpCopy> replicas;
  private final int requiredRefusalCount;
  private final Duration timeout;
  private boolean isLeaderFirst;
  private String lastFailure = "the replicas are overloaded, or disagree";

  /** A run fails once a pass over all replicas ends after {@code timeout}. */
  public RollChangeClient(Vertx vertx, Manifest manifest, List<URI> urls, Duration timeout) {
    this.verifier = new CheckpointVerifier(manifest.getLogIdentity());
    this.requiredRefusalCount = manifest.getLogIdentity().getWeakQuorumSize();
    if (urls.size() < requiredRefusalCount) {
      throw new MalformedDataException(
          "got %s replica URLs, expected at least %s: fewer replicas could report a false refusal"
              .formatted(urls.size(), requiredRefusalCount));
    }
    this.replicas = new ArrayList<>(HttpCopy.openUrls(vertx, urls));
    this.timeout = timeout;
  }

  /**
   * Submits {@code entries}, which ascend by roll index, and passes each result to {@code listener}
   * with the entry's index. Idempotent. After an IOException, entries without a result may be
   * logged.
   */
  public void submitEntries(List<byte[]> entries, BiConsumer<Integer, Result> listener)
      throws IOException {
    List<PendingEntry> run = new ArrayList<>();
    int byteCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      byte[] entry = entries.get(index);
      if (run.size() == RollChangeReply.MAXIMUM_ENTRY_COUNT
          || byteCount + entry.length > MAXIMUM_RUN_BYTE_COUNT) {
        submitRun(run, listener);
        run.clear();
        byteCount = 0;
      }
      run.add(new PendingEntry(index, entry, new HashMap<>()));
      byteCount += entry.length;
    }
    if (!run.isEmpty()) {
      submitRun(run, listener);
    }
  }

  @Override
  public void close() {
    replicas.forEach(HttpCopy::close);
  }

  private void submitRun(List<PendingEntry> run, BiConsumer<Integer, Result> listener)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<PendingEntry> pending = new ArrayList<>(run);
    while (true) {
      if (!isLeaderFirst) {
        moveLeaderToFront();
      }
      for (HttpCopy replica : replicas) {
        submitToReplica(replica, pending, listener);
        if (pending.isEmpty()) {
          return;
        }
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "%s changes got no final answer within %s s: %s"
                .formatted(pending.size(), timeout.toSeconds(), lastFailure));
      }
      Futures.sleep(HttpStatusException.RETRY_AFTER);
    }
  }

  /** Removes from {@code pending} the entries that the reply of {@code replica} resolves. */
  private void submitToReplica(
      HttpCopy replica, List<PendingEntry> pending, BiConsumer<Integer, Result> listener)
      throws InterruptedIOException {
    boolean isFirst = replica.equals(replicas.getFirst());
    try {
      List<PendingEntry> sent = List.copyOf(pending);
      RollChangeReply reply = Futures.await(postEntries(replica, sent, REQUEST_TIMEOUT));
      isLeaderFirst &= !isFirst || reply.leaderIndex() == reply.replicaIndex();
      for (int index = 0; index < sent.size(); index++) {
        PendingEntry entry = sent.get(index);
        Optional<Result> result = evaluateResult(replica, entry, reply.results().get(index));
        if (result.isPresent()) {
          pending.remove(entry);
          listener.accept(entry.index(), result.get());
        }
      }
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException
        | HttpStatusException
        | MalformedDataException
        | VerificationException failure) {
      lastFailure = replica.endpoint().getBaseUrl() + ": " + failure.getMessage();
      isLeaderFirst = false;
    }
  }

  private Optional<Result> evaluateResult(
      HttpCopy replica, PendingEntry entry, RollChangeReply.Result result) {
    String receiptText = result.receipt();
    if (receiptText != null) {
      Receipt receipt = Receipt.parseText(verifier.getIdentity(), receiptText.getBytes(UTF_8));
      receipt.verifyEntry(verifier, entry.bytes());
      return Optional.of(new Result.Logged(receipt));
    }
    Optional<RejectionCode> code =
        Arrays.stream(RejectionCode.values())
            .filter(known -> known.getName().equals(result.error()))
            .filter(known -> known.isPermanent() || known == RejectionCode.UNKNOWN_CREDENTIAL)
            .findAny();
    code.ifPresent(refusal -> entry.refusals().put(replica, refusal));
    return code.filter(
            refusal ->
                Collections.frequency(entry.refusals().values(), refusal) >= requiredRefusalCount)
        .map(Result.Refused::new);
  }

  /** Sorts the replicas: the leader that most of them name, the others that answer, the rest. */
  private void moveLeaderToFront() {
    Map<HttpCopy, CompletableFuture<Optional<RollChangeReply>>> probes = new HashMap<>();
    for (HttpCopy replica : replicas) {
      probes.put(
          replica,
          postEntries(replica, List.of(), PROBE_TIMEOUT)
              .handle((reply, _) -> Optional.ofNullable(reply)));
    }
    Map<Integer, Long> voteCountsByLeader =
        probes.values().stream()
            .flatMap(probe -> probe.join().stream())
            .collect(groupingBy(RollChangeReply::leaderIndex, counting()));
    replicas.sort(
        Comparator.comparingLong(
            replica ->
                requireNonNull(probes.get(replica))
                    .join()
                    .map(reply -> -voteCountsByLeader.getOrDefault(reply.replicaIndex(), 0L))
                    .orElse(1L)));
    // An unreachable leader stays so, and probing it before each run would cost the timeout.
    isLeaderFirst = true;
  }

  private static CompletableFuture<RollChangeReply> postEntries(
      HttpCopy replica, List<PendingEntry> entries, Duration requestTimeout) {
    byte[] body =
        new ByteWriter()
            .writeList(entries, (writer, entry) -> writer.writeSizedBytes(entry.bytes()))
            .toBytes();
    return replica
        .endpoint()
        .post(RollChangeReply.PATH, body, MAXIMUM_REPLY_BYTE_COUNT, requestTimeout)
        .thenApply(
            response -> {
              RollChangeReply reply =
                  Json.decodeIgnoringUnknownKeys(response.getBody(), RollChangeReply.class);
              if (reply.results().size() != entries.size()) {
                throw new MalformedDataException(
                    "the reply has %s results, expected %s"
                        .formatted(reply.results().size(), entries.size()));
              }
              return reply;
            });
  }
}
