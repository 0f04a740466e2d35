package org.mixvote.testkit.node;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Point;
import org.mixvote.trustee.prover.TrusteeProver;

/** The base of a node's prover decorators, which all override shuffling and decryption. */
abstract class ForwardingProver implements TrusteeProver {
  final TrusteeProver delegate;
  final NodeContext context;

  ForwardingProver(TrusteeProver delegate, NodeContext context) {
    this.delegate = delegate;
    this.context = context;
  }

  static Hash computeBlobId(RecordSource records) {
    return BlobRecords.toBlob(records).getReference().id();
  }

  @Override
  public Optional<AggregateShare> createAggregateShare(
      Ceremony ceremony, AggregateDecryption aggregate) {
    return delegate.createAggregateShare(ceremony, aggregate);
  }

  @Override
  public Deal createDeal() {
    return delegate.createDeal();
  }

  @Override
  public VerifiableShare createVerifiableShare(int recipientIndex) {
    return delegate.createVerifiableShare(recipientIndex);
  }

  @Override
  public List<Complaint> createComplaints(Map<Integer, Deal> deals) {
    return delegate.createComplaints(deals);
  }

  @Override
  public ProvenCommitment proveCommitment() {
    return delegate.proveCommitment();
  }

  @Override
  public ShuffleFactors precomputeFactors(Point electionKey, int generation) {
    return delegate.precomputeFactors(electionKey, generation);
  }

  @Override
  public RecordSource createKeepList(int ballotCount) {
    return delegate.createKeepList(ballotCount);
  }
}
