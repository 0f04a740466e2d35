package org.mixvote.election.state;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;

import java.util.Arrays;
import java.util.List;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** The dimensions that the state expects of a blob. */
public record BlobShape(int recordSize, int recordCount) {
  public boolean matches(BlobReference reference) {
    return equals(of(reference));
  }

  static BlobShape of(BlobReference reference) {
    return new BlobShape(reference.recordSize(), reference.recordCount());
  }

  static List<BlobShape> ofCommitment(int rollSize) {
    return ofLayouts(rollSize, RecordLayout.PERMUTATION_COMMITMENT, RecordLayout.COMMITMENT_PROOF);
  }

  static List<BlobShape> ofReady(Manifest manifest) {
    return manifest.getShuffleScheme().hasCommitments()
        ? ofLayouts(manifest.getRollSize(), RecordLayout.KEEP_LIST)
        : List.of();
  }

  /** Returns the shapes of a shuffle's output and reply. */
  public static List<BlobShape> ofShuffle(Manifest manifest, int ballotCount) {
    return List.of(
        of(RecordLayout.CIPHERTEXT_LIST, ballotCount),
        new BlobShape(
            Scalar.BYTE_COUNT, manifest.getShuffleScheme().getReplyRecordCount(ballotCount)));
  }

  static BlobShape of(RecordLayout layout, int elementCount) {
    return new BlobShape(layout.getRecordSize(), layout.getRecordCount(elementCount));
  }

  static List<BlobShape> ofShards(List<IndexRange> shards) {
    return shards.stream()
        .flatMap(
            shard ->
                ofLayouts(shard.size(), RecordLayout.DECRYPTION_SHARE, RecordLayout.PLAINTEXTS)
                    .stream())
        .distinct()
        .toList();
  }

  private static List<BlobShape> ofLayouts(int elementCount, RecordLayout... layouts) {
    return Arrays.stream(layouts).map(layout -> of(layout, elementCount)).toList();
  }

  static void requireShapes(TrusteeMessage message, List<BlobShape> expected) {
    requireShapes(message.getBlobs().stream().map(StoredBlob::reference).toList(), expected);
  }

  static void requireShapes(List<BlobReference> references, List<BlobShape> expected) {
    List<BlobShape> actual = references.stream().map(BlobShape::of).toList();
    rejectIf(
        !actual.equals(expected),
        INVALID_CONTENT,
        () -> "the entry names %s, expected %s".formatted(actual, expected));
  }
}
