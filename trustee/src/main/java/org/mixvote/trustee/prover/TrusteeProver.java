package org.mixvote.trustee.prover;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/**
 * Every computation on a trustee's secrets. All methods are thread-safe and deterministic, and
 * deals are those of the trustee's own committee, by dealer index.
 */
public interface TrusteeProver {
  Deal createDeal();

  /** Returns the share of {@link #createDeal} for {@code recipientIndex}. */
  VerifiableShare createVerifiableShare(int recipientIndex);

  /**
   * Returns no complaint if and only if each key that can result from {@code deals} gives this
   * trustee a valid key share.
   */
  List<Complaint> createComplaints(Map<Integer, Deal> deals);

  /** This method and the next two require the Terelius-Wikström proof. */
  ProvenCommitment proveCommitment();

  ShuffleFactors precomputeFactors(Point electionKey, int generation);

  RecordSource createKeepList(int ballotCount);

  /** Re-encrypts and permutes. It reads {@code input} only after all work that needs none of it. */
  ShuffleDraft shuffleList(ShuffleSecrets secrets, ListHandle input);

  /**
   * Returns a range of the decryption share of {@code list}, or empty if {@code ceremony} gives
   * this trustee no valid key share.
   */
  Optional<PointArray> computeSharePoints(Ceremony ceremony, ListHandle list, IndexRange range);

  /** Proves {@code points}, which {@link #computeSharePoints} has returned for {@code shard}. */
  ProvenShare proveShare(
      Ceremony ceremony, ListHandle sealedList, IndexRange shard, RecordSource points);

  /** Computes and proves a shard, or returns empty like {@link #computeSharePoints}. */
  default Optional<ProvenShare> createDecryptionShare(
      Ceremony ceremony, ListHandle sealedList, IndexRange shard) {
    return computeSharePoints(ceremony, sealedList, shard)
        .map(points -> proveShare(ceremony, sealedList, shard, RecordCodec.encodePoints(points)));
  }

  /** Returns empty if {@code ceremony} gives this trustee no valid key share. */
  Optional<AggregateShare> createAggregateShare(Ceremony ceremony, AggregateDecryption aggregate);
}
