package org.mixvote.testkit.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.StripePlan;
import org.mixvote.trustee.slice.SliceExchange;

/** Records every entry and blob before it leaves the trustee. */
final class RecordingBoard extends ForwardingBoard {
  private final Path cacheDirectory;

  RecordingBoard(TrusteeBoard delegate, NodeContext context, Path cacheDirectory) {
    super(delegate, context);
    this.cacheDirectory = cacheDirectory;
  }

  @Override
  public BoardView awaitView(long knownLogSize) throws IOException, InterruptedException {
    BoardView view = delegate.awaitView(knownLogSize);
    context.setSnapshot(view.snapshot());
    return view;
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    recordEntry(message);
    return delegate.submitMessage(message);
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    recordBlob(blob, "blob");
    return delegate.uploadBlob(blob);
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    if (StripePlan.isStriped(context.getManifest(), blob.getReference())) {
      recordBlob(blob, "blob_ahead");
    }
    delegate.sendAhead(inputHash, blob);
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    recordBlob(blob, "blob");
    return delegate.sendBlob(replicaIndex, blob);
  }

  @Override
  SliceExchange.Handler decorateSliceHandler(Hash listHash, SliceExchange.Handler handler) {
    Map<String, Object> fields = createFields("slices");
    fields.put("input_hash", listHash.toHex());
    addShuffleMarkers(fields);
    harness.recordSend(fields, null);
    return handler;
  }

  private void recordBlob(Blob blob, String kind) {
    Map<String, Object> fields = createFields(kind);
    fields.put("blob_id", blob.getReference().id().toHex());
    fields.put("record_size", blob.getReference().recordSize());
    fields.put("record_count", blob.getReference().recordCount());
    Optional<NodeContext.BlobOrigin> origin = context.findOrigin(blob);
    fields.put("purpose", origin.map(NodeContext.BlobOrigin::purpose).orElse("other"));
    origin.ifPresent(known -> fields.put("input_hash", known.inputHash().toHex()));
    origin
        .map(NodeContext.BlobOrigin::generation)
        .ifPresent(generation -> fields.put("generation", generation));
    if (origin.filter(known -> known.operation() == Operation.DECRYPTION_SHARE).isPresent()) {
      addShuffleMarkers(fields);
    }
    harness.recordSend(fields, blob);
  }

  /** Records and returns the signed entry. Signing is deterministic, so it equals the one sent. */
  byte[] recordEntry(TrusteeMessage message) {
    Hash firstEntryHash = context.getSnapshot().getFirstEntryHash();
    byte[] entry =
        TrusteeEntry.sign(context.getManifest(), firstEntryHash, context.getKey(), message)
            .toEntry();
    Map<String, Object> fields = createFields("entry");
    fields.put("type", message.getClass().getSimpleName());
    fields.put("entry", Base64.getEncoder().encodeToString(entry));
    if (message instanceof DecryptionShareMessage || message instanceof AggregateShareMessage) {
      addShuffleMarkers(fields);
    }
    harness.recordSend(fields, null);
    return entry;
  }

  /** Adds the names of the files that mark the shuffles which the trustee has found valid. */
  private void addShuffleMarkers(Map<String, Object> fields) {
    String[] names = cacheDirectory.toFile().list((_, name) -> name.endsWith(".valid"));
    fields.put("valid_shuffle_markers", names == null ? List.of() : List.of(names));
  }

  private Map<String, Object> createFields(String kind) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("epoch_time_ms", System.currentTimeMillis());
    fields.put("pid", ProcessHandle.current().pid());
    fields.put("log_size", context.getSnapshot().logSize());
    fields.put("kind", kind);
    return fields;
  }
}
