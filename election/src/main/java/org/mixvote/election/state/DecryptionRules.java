package org.mixvote.election.state;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.state.count.Count;

/** Checks the entries that follow the seal against the sealed list, and returns the next count. */
record DecryptionRules(ElectionSnapshot snapshot) {
  DecryptionRules {
    rejectIf(snapshot.getSealedListHash().isEmpty(), PREMATURE, () -> "the cascade is not sealed");
    rejectIf(snapshot.getPhase() == Phase.EMBARGOED, PREMATURE, () -> "the embargo has not ended");
  }

  Count addShare(Logged<DecryptionShareMessage> entry) {
    requireSealedList(entry.message().listHash());
    BlobShape.requireShapes(
        entry.message().shards().stream().map(ShareShard::points).toList(),
        snapshot.getShards().stream()
            .map(shard -> BlobShape.of(RecordLayout.DECRYPTION_SHARE, shard.size()))
            .toList());
    return snapshot.count().withShare(entry);
  }

  Count addPlaintexts(Logged<PlaintextsMessage> entry) {
    requireSealedList(entry.message().listHash());
    int shardSize = requireShard(entry.message().shardIndex()).size();
    BlobShape.requireShapes(
        entry.message(), List.of(BlobShape.of(RecordLayout.PLAINTEXTS, shardSize)));
    return snapshot.count().withPlaintexts(entry, snapshot.manifest());
  }

  Count addAggregateShare(Logged<AggregateShareMessage> entry) {
    requireSealedList(entry.message().listHash());
    return snapshot.count().withAggregateShare(entry);
  }

  Count addAccusation(Logged<AccusationMessage> entry) {
    requireShard(entry.message().shardIndex());
    return snapshot.count().withAccusation(entry);
  }

  Count addResult(Logged<ResultMessage> entry) {
    requireSealedList(entry.message().listHash());
    return snapshot
        .count()
        .withResult(
            entry,
            snapshot.manifest(),
            snapshot.turnout().voterCount(),
            snapshot.getShards().size());
  }

  private void requireSealedList(Hash listHash) {
    Hash sealedHash = snapshot.getSealedListHash().orElseThrow();
    rejectIf(
        !listHash.equals(sealedHash),
        INVALID_CONTENT,
        () -> "listHash is %s, but the sealed list is %s".formatted(listHash, sealedHash));
  }

  private IndexRange requireShard(int shardIndex) {
    List<IndexRange> shards = snapshot.getShards();
    rejectIf(
        shardIndex >= shards.size(),
        INVALID_CONTENT,
        () -> "shardIndex is %s, but there are %s shards".formatted(shardIndex, shards.size()));
    return shards.get(shardIndex);
  }
}
