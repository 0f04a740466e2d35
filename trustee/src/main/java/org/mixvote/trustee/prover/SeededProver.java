package org.mixvote.trustee.prover;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.crypto.dkg.ShareRecipient;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.PendingShuffle;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.election.verification.ProofVerifier;
import org.mixvote.election.verification.TereliusWikstromVerifier;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/** Derives every secret from the key file, the election id and the log's first entry. */
public final class SeededProver implements TrusteeProver {
  private final DkgParameters parameters;
  private final int memberIndex;
  private final SecretSeed seed;
  private final ShareRecipient shareRecipient;
  private final Hash authorContext;
  private final Optional<ShuffleProver> committedProver;
  private final boolean canDropDeals;
  private Map<Integer, Deal> keyShareDeals = Map.of();
  private Optional<Scalar> keyShare = Optional.empty();

  public SeededProver(Manifest manifest, KeyFile key, Hash firstEntryHash, ProofVerifier verifier) {
    TrusteeId self = manifest.requireTrustee(key);
    parameters = manifest.getDkgParameters(self.role());
    memberIndex = self.index();
    seed = key.deriveTrusteeSeed(manifest.getElectionId(), firstEntryHash);
    shareRecipient = new ShareRecipient(parameters, memberIndex, key.getDecryptionKey());
    authorContext = AuthorContexts.computeContext(manifest, self);
    committedProver =
        verifier instanceof TereliusWikstromVerifier committed
            ? Optional.of(new ShuffleProver(committed.getSession(), seed))
            : Optional.empty();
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
    return committedProver.orElseThrow().proveCommitment(authorContext);
  }

  @Override
  public ShuffleFactors precomputeFactors(Point electionKey, int generation) {
    return committedProver.orElseThrow().precomputeFactors(electionKey, generation);
  }

  @Override
  public RecordSource createKeepList(int ballotCount) {
    return committedProver.orElseThrow().createKeepList(ballotCount);
  }

  @Override
  public ShuffleDraft shuffleList(ShuffleSecrets secrets, ListHandle input) {
    return switch (secrets) {
      case ShuffleSecrets.TereliusWikstrom(ShuffleFactors factors) ->
          shuffleWithCommitment(factors, input);
      case ShuffleSecrets.BayerGroth salted -> shuffleWithSalt(salted, input);
    };
  }

  @Override
  public Optional<PointArray> computeSharePoints(
      Ceremony ceremony, ListHandle list, IndexRange range) {
    return recoverKeyShare(ceremony)
        .map(secret -> list.readPoints(ListHandle.Component.FIRST, range).multiply(secret));
  }

  @Override
  public ProvenShare proveShare(
      Ceremony ceremony, ListHandle sealedList, IndexRange shard, RecordSource points) {
    return new ThresholdDecryption(sealedList.slice(shard))
        .proveShare(authorContext, recoverKeyShare(ceremony).orElseThrow(), points);
  }

  @Override
  public Optional<AggregateShare> createAggregateShare(
      Ceremony ceremony, AggregateDecryption aggregate) {
    return recoverKeyShare(ceremony).map(secret -> aggregate.createShare(authorContext, secret));
  }

  private ShuffleDraft shuffleWithCommitment(ShuffleFactors factors, ListHandle input) {
    PendingShuffle pending = committedProver.orElseThrow().shuffle(factors, input.readAll());
    return new ShuffleDraft(
        pending.getOutput(),
        () -> Optional.of(pending.computeSeed()),
        _ -> {
          ProvenShuffle proven = pending.prove();
          return new ShuffleDraft.Proof(
              proven.reply(), new InlineProof.TereliusWikstrom(proven.proof()));
        });
  }

  private ShuffleDraft shuffleWithSalt(ShuffleSecrets.BayerGroth secrets, ListHandle input) {
    StepProver prover =
        Shuffler.prepare(secrets.parameters(), seed, authorContext, secrets.inputHash())
            .prepareProver(secrets.salt());
    return new ShuffleDraft(
        prover.shuffle(input).toRecords(),
        Optional::empty,
        outputHash ->
            new ShuffleDraft.Proof(
                prover.prove(outputHash), new InlineProof.BayerGroth(secrets.salt())));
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
