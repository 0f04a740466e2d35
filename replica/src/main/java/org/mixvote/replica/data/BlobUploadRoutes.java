package org.mixvote.replica.data;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.board.blob.UploadQuota;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.admission.FairExecutor;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.RelayStorage;
import org.mixvote.trustee.relay.TrusteeRequests;

/**
 * Accepts blobs from trustees: a descriptor, then its chunks in any order, then a request for the
 * acknowledgement. The descriptor is what is authorized, since it fixes every byte that can follow.
 */
final class BlobUploadRoutes implements RelayStorage, AutoCloseable {
  private static final int THREAD_COUNT = 4;

  /** Over twice the three blobs that a trustee stores before its shuffle. */
  private static final int BASE_BLOB_QUOTA = 8;

  private final Manifest manifest;
  private final SigningKey signingKey;
  private final Supplier<ElectionSnapshot> snapshots;
  private final BlobStore store;
  private final UploadQuota quota;
  private final RequestLimit limit;
  private final FairExecutor executor;

  BlobUploadRoutes(
      Manifest manifest,
      SigningKey signingKey,
      Supplier<ElectionSnapshot> snapshots,
      BlobStore store,
      UploadQuota quota) {
    this.manifest = manifest;
    this.signingKey = signingKey;
    this.snapshots = snapshots;
    this.store = store;
    this.quota = quota;
    int requestCount = manifest.getTrustees().size() * ReadCapacity.REQUEST_COUNT_PER_CLIENT;
    this.limit =
        new RequestLimit("blob_upload", requestCount, ReadCapacity.REQUEST_COUNT_PER_CLIENT);
    this.executor = new FairExecutor("blob-upload", THREAD_COUNT, requestCount);
  }

  void addRoutes(Router router) {
    router.addPut(
        "/" + BlobDownloadRoutes.DESCRIPTOR_PATTERN,
        BlobDescriptor.MAXIMUM_BYTE_COUNT,
        limit,
        RouteHandler.runOn(executor, this::storeDescriptor));
    router.addPut(
        "/" + BlobDownloadRoutes.CHUNK_PATTERN,
        BlobDescriptor.MAXIMUM_CHUNK_BYTE_COUNT,
        limit,
        RouteHandler.runOn(executor, this::storeChunk));
    router.addPost(
        "/blob/:id/acknowledgement", 0, limit, RouteHandler.runOn(executor, this::acknowledgeBlob));
  }

  @Override
  public ChunkWriter createBlob(TrusteeId uploader, BlobDescriptor descriptor) throws IOException {
    authorizeUpload(uploader, descriptor.getReference());
    store.writeDescriptor(descriptor);
    return (chunkIndex, chunk) -> {
      store.writeChunk(descriptor, chunkIndex, chunk);
      return true;
    };
  }

  @Override
  public Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    return store.findChunk(descriptor, chunkIndex);
  }

  @Override
  public void close() {
    executor.close();
  }

  private Response storeDescriptor(Request request) throws IOException {
    BlobDescriptor descriptor = BlobDescriptor.fromBytes(request.getBody());
    Hash blobId = BlobDownloadRoutes.getBlobId(request);
    if (!descriptor.getId().equals(blobId)) {
      throw new VerificationException(
          "blob.id",
          "the descriptor's hash is %s, expected %s".formatted(descriptor.getId(), blobId));
    }
    createBlob(TrusteeRequests.identifySender(manifest, request), descriptor);
    return Response.ofBytes(
        new ByteWriter()
            .writeList(store.findMissingChunks(descriptor), ByteWriter::writeUint32)
            .toBytes());
  }

  private Response storeChunk(Request request) throws IOException {
    BlobDescriptor descriptor = readDescriptor(request);
    store.writeChunk(
        descriptor, BlobDownloadRoutes.getChunkIndex(request, descriptor), request.getBody());
    return Response.ofNoContent();
  }

  private Response acknowledgeBlob(Request request) throws IOException {
    ElectionSnapshot snapshot = snapshots.get();
    if (snapshot.logSize() == 0) {
      throw new HttpStatusException(
          409, "upload_not_expected", "no blob is acknowledged at log size 0");
    }
    BlobDescriptor descriptor = readDescriptor(request);
    if (!store.syncIfComplete(descriptor)) {
      throw new HttpStatusException(
          409, "blob_incomplete", "blob " + descriptor.getId() + " has missing chunks");
    }
    byte[] message =
        StoredBlob.buildMessage(
            manifest.getElectionId(), snapshot.getFirstEntryHash(), descriptor.getReference());
    return Response.ofBytes(signingKey.sign(message).toBytes());
  }

  private BlobDescriptor readDescriptor(Request request) throws IOException {
    Hash blobId = BlobDownloadRoutes.getBlobId(request);
    return store
        .findDescriptor(blobId)
        .orElseThrow(() -> StaticResponses.createNotFound("blob " + blobId));
  }

  private void authorizeUpload(TrusteeId uploader, BlobReference reference) throws IOException {
    ElectionSnapshot snapshot = snapshots.get();
    if (!snapshot.allowsUpload(uploader, reference)) {
      throw new HttpStatusException(
          409,
          "upload_not_expected",
          "%s may not upload %s records of %s bytes at log size %s"
              .formatted(
                  uploader, reference.recordCount(), reference.recordSize(), snapshot.logSize()));
    }
    int maximumBlobCount =
        BASE_BLOB_QUOTA
            + countShuffleBlobs(snapshot, uploader)
            + countDecryptionBlobs(snapshot, uploader);
    if (!quota.reserveBlob(
        manifest.getIdentity(uploader).signingKey(), reference.id(), maximumBlobCount)) {
      throw new HttpStatusException(
          403,
          "upload_quota",
          "%s has reached its limit of %s blobs".formatted(uploader, maximumBlobCount));
    }
  }

  /**
   * Counts an output and a reply for each leased input. A Bayer-Groth reply is new under each
   * lease, and cheaters can have a holder's leases of one input voided.
   */
  private static int countShuffleBlobs(ElectionSnapshot snapshot, TrusteeId holder) {
    List<Hash> inputHashes =
        snapshot.cascade().stream()
            .flatMap(cascade -> cascade.getLeaseHistory().stream())
            .map(LeaseRecord::lease)
            .filter(lease -> lease.holder().equals(holder))
            .map(Lease::inputHash)
            .toList();
    int outputCount = Set.copyOf(inputHashes).size();
    int replyCount =
        snapshot.manifest().getShuffleScheme().hasCommitments() ? outputCount : inputHashes.size();
    return outputCount + replyCount;
  }

  /** Counts a share of each shard and, for a replica, its plaintexts and accusations. */
  private int countDecryptionBlobs(ElectionSnapshot snapshot, TrusteeId uploader) {
    if (snapshot.getSealedListHash().isEmpty()) {
      return 0;
    }
    int shardCount = snapshot.getShards().size();
    return uploader.isMixer() ? shardCount : 2 * shardCount + manifest.getTrustees().size();
  }
}
