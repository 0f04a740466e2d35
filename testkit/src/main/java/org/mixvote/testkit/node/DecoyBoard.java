package org.mixvote.testkit.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.BlobAnnouncement;
import org.mixvote.trustee.relay.RelayAssignment;

/** Announces a decoy in place of its output, serves no chunk of it, and logs no shuffle. */
final class DecoyBoard extends ForwardingBoard {
  DecoyBoard(TrusteeBoard delegate, NodeContext context) {
    super(delegate, context);
  }

  /** Returns a well-formed list, which colluding nodes compute without communication. */
  static Blob createDecoy(ElectionSnapshot snapshot) {
    int pointCount = RecordLayout.CIPHERTEXT_LIST.getRecordCount(snapshot.turnout().voterCount());
    return BlobRecords.toBlob(
        RecordCodec.encodePoints(PointArray.of(Collections.nCopies(pointCount, Point.GENERATOR))));
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    Optional<Fault> fault =
        context
            .findOrigin(blob)
            .filter(origin -> origin.operation() == Operation.SHUFFLE)
            .flatMap(_ -> harness.findFault(FaultMode.ANNOUNCE_DECOY));
    if (fault.isEmpty()) {
      return delegate.uploadBlob(blob);
    }
    if (blob.getReference().recordSize() == Point.BYTE_COUNT) {
      BLOCKING_EXECUTOR.execute(() -> announceDecoy(fault.get()));
    }
    return new CompletableFuture<>();
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    if (harness.findFault(FaultMode.ANNOUNCE_DECOY).isEmpty()) {
      delegate.sendAhead(inputHash, blob);
    }
  }

  /** Confirms {@code fault} once a trustee reports that it has tried to download the decoy. */
  private void announceDecoy(Fault fault) {
    ElectionSnapshot snapshot = context.getSnapshot();
    Hash inputHash = snapshot.cascade().orElseThrow().getNewestListHash();
    byte[] announcement =
        new BlobAnnouncement(
                RelayAssignment.ofAllRelays(inputHash), createDecoy(snapshot).getDescriptor())
            .toBytes();
    List<TrusteeId> peers = new ArrayList<>(context.getManifest().getTrustees());
    peers.remove(context.getSelf());
    if (NodeRequests.postToAll(context, peers, "/v1/relay/blobs", _ -> announcement).stream()
        .anyMatch(
            failure ->
                failure instanceof HttpStatusException status
                    && status.getErrorCode().equals("blob_incomplete"))) {
      harness.confirmFault(fault);
    }
  }
}
