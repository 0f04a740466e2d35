package org.mixvote.client.board;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.key.Signature;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;

/** Sends one blob to all replicas until a quorum has acknowledged it, or to a single replica. */
final class BlobUpload {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** Short, because another replica can take the place of a single recipient. */
  private static final Duration SINGLE_REPLICA_RETRY_TIMEOUT = Duration.ofMillis(700);

  private static final long INITIAL_RETRY_DELAY_MILLIS = 50;
  private static final long MAXIMUM_RETRY_DELAY_MILLIS = 1000;

  /** Chunks in flight to one replica, in addition to the one awaited. */
  private static final int WINDOW_SIZE = 2;

  private final LogIdentity identity;
  private final Hash firstEntryHash;
  private final Blob blob;
  private final Hash blobId;
  private final CompletableFuture<?> result;

  /** Requests in flight may finish after the result, but must not block later uploads for long. */
  private final CompletableFuture<?> cancellation;

  private BlobUpload(
      LogIdentity identity, Hash firstEntryHash, Blob blob, CompletableFuture<?> result) {
    this.result = result;
    this.cancellation =
        result.handleAsync(
            (_, _) -> true,
            CompletableFuture.delayedExecutor(
                HttpCopy.UPLOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    this.identity = identity;
    this.firstEntryHash = firstEntryHash;
    this.blob = blob;
    this.blobId = blob.getReference().id();
  }

  /**
   * Starts the upload to {@code replicas}, given by replica index. It stops when the future is done
   * or cancelled: the other replicas fetch the rest from their peers once the log names the blob.
   */
  static CompletableFuture<StoredBlob> start(
      LogIdentity identity,
      Hash firstEntryHash,
      List<HttpCopy> replicas,
      Blob blob,
      Map<TrusteeId, CompletableFuture<?>> deliveries) {
    CompletableFuture<StoredBlob> result = new CompletableFuture<>();
    BlobUpload upload = new BlobUpload(identity, firstEntryHash, blob, result);
    BackgroundTasks.runTask(() -> upload.collectQuorum(replicas, deliveries), result, () -> {});
    return result;
  }

  /** Starts the upload to one replica. It stops when the future is done or cancelled. */
  static CompletableFuture<ReplicaSignature> startSingle(
      LogIdentity identity, Hash firstEntryHash, HttpCopy replica, int replicaIndex, Blob blob) {
    CompletableFuture<ReplicaSignature> result = new CompletableFuture<>();
    BlobUpload upload = new BlobUpload(identity, firstEntryHash, blob, result);
    BackgroundTasks.runTask(
        () -> upload.retryUpload(replica, replicaIndex, SINGLE_REPLICA_RETRY_TIMEOUT),
        result,
        () -> {});
    return result;
  }

  private StoredBlob collectQuorum(
      List<HttpCopy> replicas, Map<TrusteeId, CompletableFuture<?>> deliveries) throws IOException {
    TaskGroup<ReplicaSignature> tasks = new TaskGroup<>();
    IntStream.range(0, replicas.size())
        .forEach(
            index ->
                tasks.startTask(
                    () ->
                        obtainAcknowledgement(
                            replicas.get(index),
                            index,
                            deliveries.get(TrusteeId.ofReplica(index)))));
    List<ReplicaSignature> acknowledgements = new ArrayList<>();
    while (acknowledgements.size() < identity.getQuorumSize()) {
      if (acknowledgements.size() + tasks.getPendingCount() < identity.getQuorumSize()) {
        IOException cause = tasks.combineFailures();
        throw new IOException(
            "fewer than %s replicas stored blob %s: %s"
                .formatted(identity.getQuorumSize(), blobId, cause.getMessage()),
            cause);
      }
      tasks.restartFailedTasks(RETRY_TIMEOUT);
      tasks.pollResult(RETRY_TIMEOUT).ifPresent(acknowledgements::add);
    }
    return new StoredBlob(blob.getReference(), acknowledgements);
  }

  private ReplicaSignature obtainAcknowledgement(
      HttpCopy replica, int replicaIndex, @Nullable CompletableFuture<?> delivery)
      throws IOException {
    if (delivery == null) {
      return retryUpload(replica, replicaIndex, RETRY_TIMEOUT);
    }
    try {
      Futures.await(delivery);
      return requestAcknowledgement(replica, replicaIndex);
    } catch (IOException | HttpStatusException | MalformedDataException _) {
      return retryUpload(replica, replicaIndex, RETRY_TIMEOUT);
    }
  }

  /** Retries for {@code timeout}, counted anew after an attempt that delivered a new chunk. */
  private ReplicaSignature retryUpload(HttpCopy replica, int replicaIndex, Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    BitSet deliveredIndexes = new BitSet();
    for (long delayMillis = INITIAL_RETRY_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAXIMUM_RETRY_DELAY_MILLIS)) {
      int deliveredCount = deliveredIndexes.cardinality();
      try {
        sendChunks(replica, sendDescriptor(replica), deliveredIndexes);
        return requestAcknowledgement(replica, replicaIndex);
      } catch (MalformedDataException exception) {
        throw new IOException(
            "replica %s sent a malformed response: %s"
                .formatted(replicaIndex, exception.getMessage()),
            exception);
      } catch (IOException exception) {
        if (deliveredIndexes.cardinality() > deliveredCount) {
          startNanos = System.nanoTime();
        } else if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw exception;
        }
        Futures.sleep(Duration.ofMillis(delayMillis));
      }
    }
  }

  /** Returns the indexes of the chunks that the replica lacks. */
  private List<Integer> sendDescriptor(HttpCopy replica) throws IOException {
    requireActive();
    int chunkCount = blob.getDescriptor().getChunkCount();
    byte[] response =
        replica.putBytes(
            BoardPaths.getDescriptorPath(blobId),
            blob.getDescriptor().toBytes(),
            Integer.BYTES * (chunkCount + 1),
            cancellation);
    List<Integer> chunkIndexes =
        ByteReader.decodeFully(
            response, reader -> reader.readList(chunkCount, ByteReader::readUint32));
    if (chunkIndexes.stream().anyMatch(index -> index >= chunkCount)) {
      throw new MalformedDataException("a requested chunk index is not below " + chunkCount);
    }
    return chunkIndexes;
  }

  private void sendChunks(HttpCopy replica, List<Integer> chunkIndexes, BitSet deliveredIndexes)
      throws IOException {
    ReadAhead<byte[]> responses =
        new ReadAhead<>(
            chunkIndexes.size(), WINDOW_SIZE, index -> sendChunk(replica, chunkIndexes.get(index)));
    for (int index = 0; index < chunkIndexes.size(); index++) {
      responses.readItem(index);
      deliveredIndexes.set(chunkIndexes.get(index));
    }
  }

  private byte[] sendChunk(HttpCopy replica, int chunkIndex) throws IOException {
    return replica
        .uploadWindow()
        .runTransfer(
            () -> {
              requireActive();
              return replica.putBytes(
                  BoardPaths.getChunkPath(blobId, chunkIndex),
                  blob.readChunk(chunkIndex),
                  0,
                  cancellation);
            });
  }

  private ReplicaSignature requestAcknowledgement(HttpCopy replica, int replicaIndex)
      throws IOException {
    requireActive();
    byte[] response =
        replica.postBytes(
            BoardPaths.getAcknowledgementPath(blobId),
            new byte[0],
            Signature.BYTE_COUNT,
            HttpCopy.REQUEST_TIMEOUT);
    ReplicaSignature acknowledgement =
        new ReplicaSignature(replicaIndex, Signature.fromBytes(response));
    if (!identity.isValidSignature(
        StoredBlob.buildMessage(identity.logId(), firstEntryHash, blob.getReference()),
        acknowledgement)) {
      throw new MalformedDataException("the acknowledgement is not a valid signature");
    }
    return acknowledgement;
  }

  private void requireActive() {
    if (result.isDone()) {
      throw new CancellationException("the upload of blob " + blobId + " has ended");
    }
  }
}
