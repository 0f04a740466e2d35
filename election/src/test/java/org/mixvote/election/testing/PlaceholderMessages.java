package org.mixvote.election.testing;

import java.util.List;
import java.util.Optional;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.DecryptionProof;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.schnorr.ChaumPedersenProof;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.crypto.shuffle.CommitmentProof;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * Messages that {@link ElectionState} admits, but whose blobs do not exist and whose proofs are
 * false. They exercise the state rules, which leave bulk proofs to the replicas' verdicts.
 */
public final class PlaceholderMessages {
  private static final Point POINT = Point.GENERATOR;
  private static final Scalar SCALAR = Scalar.ONE;
  private static final CommitmentProof COMMITMENT_PROOF =
      new CommitmentProof(
          POINT, POINT, POINT, SCALAR, SCALAR, SCALAR, new SchnorrProof(POINT, SCALAR));
  private static final ShuffleProof SHUFFLE_PROOF =
      new ShuffleProof(POINT, new Ciphertext(POINT, POINT), SCALAR, SCALAR);
  private static final DecryptionProof DECRYPTION_PROOF =
      new DecryptionProof(Hash.compute(), ChaumPedersenProof.prove(Hash.compute(), SCALAR, POINT));

  private final TestElection election;

  public PlaceholderMessages(TestElection election) {
    this.election = election;
  }

  /** Returns a hash that stands for the blob described by {@code name}. */
  public static Hash hashName(String name) {
    return ByteWriter.withLabel(name).toHash();
  }

  public CommitmentMessage createCommitment(TrusteeId author) {
    return new CommitmentMessage(
        createRollSizedBlob(author, RecordLayout.PERMUTATION_COMMITMENT),
        createRollSizedBlob(author, RecordLayout.COMMITMENT_PROOF),
        COMMITMENT_PROOF);
  }

  public ReadyMessage createReady(TrusteeId author, int attempt) {
    return getScheme().hasCommitments()
        ? new ReadyMessage(attempt, createRollSizedBlob(author, RecordLayout.KEEP_LIST))
        : new ReadyMessage(false, attempt, Optional.empty());
  }

  public ReadyMessage createWaiver(TrusteeId author) {
    return new ReadyMessage(true, 1, createReady(author, 1).keepList());
  }

  public ShuffleMessage createShuffle(Lease lease, int ballotCount) {
    return createShuffle(
        lease, ballotCount, hashName(lease.holder() + " shuffles " + lease.inputHash()));
  }

  public ShuffleMessage createShuffle(Lease lease, int ballotCount, Hash outputHash) {
    return new ShuffleMessage(
        lease.attempt(),
        lease.inputHash(),
        createBlob(outputHash, RecordLayout.CIPHERTEXT_LIST, ballotCount),
        createBlob(
            hashName("reply for " + outputHash),
            RecordLayout.SHUFFLE_REPLY,
            getScheme().getReplyRecordCount(ballotCount)),
        getScheme().hasCommitments()
            ? new InlineProof.TereliusWikstrom(SHUFFLE_PROOF)
            : new InlineProof.BayerGroth(hashName("salt")));
  }

  public DecryptionShareMessage createShare(
      TrusteeId author, Hash listHash, List<IndexRange> shards) {
    return new DecryptionShareMessage(
        listHash,
        shards.stream()
            .map(
                shard ->
                    createBlob(
                        hashName(shard + " of " + author),
                        RecordLayout.DECRYPTION_SHARE,
                        shard.size()))
            .map(blob -> new ShareShard(blob.reference(), DECRYPTION_PROOF))
            .toList());
  }

  public PlaintextsMessage createPlaintexts(Hash listHash, int shardIndex, int shardSize) {
    return new PlaintextsMessage(
        listHash,
        shardIndex,
        createBlob(hashName("plaintexts " + shardIndex), RecordLayout.PLAINTEXTS, shardSize));
  }

  public AggregateShareMessage createAggregateShare(Hash listHash, Hash claimHash) {
    return new AggregateShareMessage(
        listHash, claimHash, new AggregateShare(POINT, DECRYPTION_PROOF.equality()));
  }

  /** Posts everything between the seal and the results, with shares of {@code authors}. */
  public void postDecryption(ElectionDriver driver, List<TrusteeId> authors) {
    Hash listHash = driver.getCascade().getCurrentListHash();
    List<IndexRange> shards = driver.getSnapshot().getShards();
    authors.forEach(author -> driver.postMessage(author, createShare(author, listHash, shards)));
    for (int index = 0; index < shards.size(); index++) {
      driver.postMessage(
          TrusteeId.ofReplica(index), createPlaintexts(listHash, index, shards.get(index).size()));
      Hash claimHash = driver.getSnapshot().count().claims().getLast().entry().entryHash();
      authors.forEach(
          author -> driver.postMessage(author, createAggregateShare(listHash, claimHash)));
    }
  }

  private ShuffleScheme getScheme() {
    return election.getManifest().getShuffleScheme();
  }

  private StoredBlob createRollSizedBlob(TrusteeId author, RecordLayout layout) {
    return createBlob(hashName(layout + " of " + author), layout, election.getRoll().getSize());
  }

  private StoredBlob createBlob(Hash id, RecordLayout layout, int elementCount) {
    return election.acknowledgeBlob(
        new BlobReference(id, layout.getRecordSize(), layout.getRecordCount(elementCount)));
  }
}
