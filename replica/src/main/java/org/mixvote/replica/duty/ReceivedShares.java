package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.List;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.BlobRecords;

/** The shards of decryption shares that trustees have sent to this replica, off the board. */
record ReceivedShares(LocalBoard board) {
  /** Returns the logged shares whose shard {@code shardIndex} has arrived. */
  List<Logged<DecryptionShareMessage>> listShares(ElectionSnapshot snapshot, int shardIndex) {
    return snapshot.count().shares().stream()
        .filter(share -> board.hasLocalBlob(share.message().shards().get(shardIndex).points()))
        .toList();
  }

  /** Also finds a shard that {@link #listShares} omits after a failed read, or throws. */
  boolean hasIntactShard(Logged<DecryptionShareMessage> share, int shardIndex) throws IOException {
    return board.verifyLocalBlob(share.message().shards().get(shardIndex).points());
  }

  RecordSource openPoints(Logged<DecryptionShareMessage> share, int shardIndex) {
    return BlobRecords.open(board, share.message().shards().get(shardIndex).points());
  }
}
