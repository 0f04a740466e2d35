package org.mixvote.trustee.duty;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the replicas for logged blobs, and uploads those that a quorum lacks. Not thread-safe. */
public final class LostBlobUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostBlobUploader.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  /** The time until a stored or recomputed blob is probed again, in tick intervals. */
  private static final int RECHECK_TICK_COUNT = 60;

  private final DutyContext context;
  private final TrusteeBoard board;
  private final Map<BlobReference, Long> recheckTimesNanos = new HashMap<>();

  public LostBlobUploader(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  /**
   * Repeats {@code recovery}, because a blob can also be lost after the log has stopped growing.
   */
  public void repeatUntilNewerView(ElectionSnapshot snapshot, Duty recovery)
      throws IOException, InterruptedException {
    do {
      recovery.handleSnapshot(snapshot);
      Thread.sleep(PROBE_INTERVAL);
    } while (context.getNewestSnapshot().logSize() == snapshot.logSize());
  }

  /** Uploads only bytes whose hash is logged, so it can never publish a second shuffle. */
  public void recoverBlobs(List<StoredBlob> loggedBlobs, Supplier<List<RecordSource>> computation)
      throws IOException, InterruptedException {
    List<BlobReference> lostBlobs = findLostBlobs(loggedBlobs);
    if (lostBlobs.isEmpty()) {
      return;
    }
    LOGGER.warn(
        "the replicas lack the logged blobs {}, so they are computed again",
        lostBlobs.stream().map(BlobReference::id).toList());
    for (RecordSource records : computation.get()) {
      Blob blob = BlobRecords.toBlob(records);
      if (lostBlobs.contains(blob.getReference())) {
        try (Upload upload = new Upload(context, blob)) {
          upload.awaitStorage();
        }
      }
    }
    lostBlobs.forEach(this::scheduleRecheck);
  }

  /** Returns the blobs that a quorum lacks, or none if no probe is due. */
  List<BlobReference> findLostBlobs(List<StoredBlob> loggedBlobs) {
    List<BlobReference> references = loggedBlobs.stream().map(StoredBlob::reference).toList();
    // One computation yields all of them, so they are probed together.
    if (references.stream().noneMatch(this::isProbeDue)) {
      return List.of();
    }
    List<BlobReference> lostBlobs = new ArrayList<>();
    for (BlobReference reference : references) {
      try {
        if (board.isBlobStored(reference)) {
          scheduleRecheck(reference);
        } else {
          lostBlobs.add(reference);
        }
      } catch (IOException exception) {
        LOGGER.debug("blob {} is probed again later: {}", reference.id(), exception.toString());
        // Prompt retries of every recheck would add to the load of an overloaded board.
        if (recheckTimesNanos.containsKey(reference)) {
          scheduleRecheck(reference);
        }
      }
    }
    return lostBlobs;
  }

  private boolean isProbeDue(BlobReference reference) {
    Long recheckTimeNanos = recheckTimesNanos.get(reference);
    return recheckTimeNanos == null || System.nanoTime() - recheckTimeNanos >= 0;
  }

  private void scheduleRecheck(BlobReference reference) {
    long tickIntervalMs = context.getNewestSnapshot().manifest().getTimeouts().tickIntervalMs();
    recheckTimesNanos.put(
        reference,
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RECHECK_TICK_COUNT * tickIntervalMs));
  }
}
