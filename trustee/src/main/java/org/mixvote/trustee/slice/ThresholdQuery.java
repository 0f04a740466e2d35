package org.mixvote.trustee.slice;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one request to all trustees, and takes each committee's first threshold of answers. */
final class ThresholdQuery implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThresholdQuery.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final Manifest manifest;
  private final PendingRequests requests;
  private final Consumer<TrusteeId> sender;

  /** Sends the requests. */
  ThresholdQuery(
      Manifest manifest, PendingRequests requests, SliceRequest request, int maximumByteCount) {
    this.manifest = manifest;
    this.requests = requests;
    this.sender = peer -> requests.sendRequest(peer, request, maximumByteCount);
    manifest.getTrustees().forEach(sender);
  }

  /**
   * Returns the mixers' and the replicas' answers by member index. Failed requests are repeated,
   * except to a trustee whose answer {@code decoder} rejects as malformed or invalid.
   */
  <T> List<SortedMap<Integer, T>> awaitAnswers(BiFunction<TrusteeId, byte[], T> decoder)
      throws InterruptedException {
    Map<Role, SortedMap<Integer, T>> committees =
        new EnumMap<>(Map.of(Role.MIXER, new TreeMap<>(), Role.REPLICA, new TreeMap<>()));
    Map<Role, SortedMap<Integer, T>> incomplete = new EnumMap<>(committees);
    List<TrusteeId> failedPeers = new ArrayList<>();
    long retryTimeNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    while (!incomplete.isEmpty()) {
      Optional<PendingRequests.Answer> answer = requests.pollAnswer();
      if (answer.isPresent() && answer.get().body().isEmpty()) {
        failedPeers.add(answer.get().peer());
      } else if (answer.isPresent()) {
        addAnswer(answer.get(), decoder, incomplete);
      }
      if (System.nanoTime() - retryTimeNanos >= 0) {
        failedPeers.stream().filter(peer -> incomplete.containsKey(peer.role())).forEach(sender);
        failedPeers.clear();
        retryTimeNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      }
    }
    return List.copyOf(committees.values());
  }

  @Override
  public void close() {
    requests.close();
  }

  private <T> void addAnswer(
      PendingRequests.Answer answer,
      BiFunction<TrusteeId, byte[], T> decoder,
      Map<Role, SortedMap<Integer, T>> incomplete) {
    TrusteeId peer = answer.peer();
    SortedMap<Integer, T> values = incomplete.get(peer.role());
    if (values == null) {
      return;
    }
    try {
      values.put(peer.index(), decoder.apply(peer, answer.body().orElseThrow()));
    } catch (MalformedDataException | VerificationException defect) {
      LOGGER.warn("{} answered {} falsely: {}", peer, answer.request(), defect.getMessage());
    }
    if (values.size() == manifest.getCommittee(peer.role()).threshold()) {
      incomplete.remove(peer.role());
      requests.cancelRequests((other, _) -> other.role() == peer.role());
    }
  }
}
