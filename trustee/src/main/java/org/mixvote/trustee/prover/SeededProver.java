package org.mixvote.trustee.prover;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.crypto.dkg.ShareRecipient;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.PendingShuffle;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/** Derives every secret from the key file, the election id and the log's first entry. */
public final class SeededProver implements TrusteeProver {
  private final DkgParameters parameters;
  private final int memberIndex;
  private final SecretSeed seed;
  private final ShareRecipient shareRecipient;
  private final Hash authorContext;
  private final ShuffleProver shuffleProver;
  private final boolean canDropDeals;
  private Map<Integer, Deal> keyShareDeals = Map.of();
  private Optional<Scalar> keyShare = Optional.empty();

  public SeededProver(Manifest manifest, KeyFile key, Hash firstEntryHash, ShuffleSession session) {
    TrusteeId self = manifest.requireTrustee(key);
    parameters = manifest.getDkgParameters(self.role());
    memberIndex = self.index();
    seed =
        key.getSeed()
            .deriveSeed("trustee", manifest.getElectionId().toBytes(), firstEntryHash.toBytes());
    shareRecipient = new ShareRecipient(parameters, memberIndex, key.getDecryptionKey());
    authorContext = AuthorContexts.computeContext(manifest, self);
    shuffleProver = new ShuffleProver(session, seed);
    canDropDeals = manifest.getRules().requiresVerifiableShares();
  }

  @Override
  public Deal createDeal() {
    return Deal.create(parameters, memberIndex, seed);
  }

  @Override
  public VerifiableShare createVerifiableShare(int recipientIndex) {
    return Deal.createVerifiableShare(parameters, memberIndex, recipientIndex, seed);
  }

  @Override
  public List<Complaint> createComplaints(Map<Integer, Deal> deals) {
    return !canDropDeals && shareRecipient.recoverKeyShare(deals).isPresent()
        ? List.of()
        : shareRecipient.createComplaints(deals);
  }

  @Override
  public ProvenCommitment proveCommitment() {
    return shuffleProver.proveCommitment(authorContext);
  }

  @Override
  public ShuffleFactors precomputeFactors(Point electionKey, int generation) {
    return shuffleProver.precomputeFactors(electionKey, generation);
  }

  @Override
  public RecordSource createKeepList(int ballotCount) {
    return shuffleProver.createKeepList(ballotCount);
  }

  @Override
  public ShuffleDraft shuffleList(ShuffleFactors factors, CiphertextList input) {
    PendingShuffle pending = shuffleProver.shuffle(factors, input);
    return new ShuffleDraft(pending.getOutput(), pending::computeSeed, pending::prove);
  }

  @Override
  public Optional<ProvenShare> createDecryptionShare(
      Ceremony ceremony, CiphertextList sealedList, IndexRange shard) {
    return recoverKeyShare(ceremony)
        .map(
            secret ->
                new ThresholdDecryption(sealedList.slice(shard))
                    .createShare(authorContext, secret));
  }

  @Override
  public Optional<AggregateShare> createAggregateShare(
      Ceremony ceremony, AggregateDecryption aggregate) {
    return recoverKeyShare(ceremony).map(secret -> aggregate.createShare(authorContext, secret));
  }

  private synchronized Optional<Scalar> recoverKeyShare(Ceremony ceremony) {
    Map<Integer, Deal> deals = ceremony.getDeals();
    if (!deals.equals(keyShareDeals)) {
      keyShare = shareRecipient.recoverKeyShare(deals, ceremony.getVerifiableShares(memberIndex));
      keyShareDeals = Map.copyOf(deals);
    }
    return keyShare;
  }
}
