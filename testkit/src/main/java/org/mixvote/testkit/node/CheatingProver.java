package org.mixvote.testkit.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.prover.SeededProver;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.ShuffleSecrets;
import org.mixvote.trustee.prover.TrusteeProver;

/** Computes false deals, shuffles and decryption shares while a fault asks for them. */
final class CheatingProver extends ForwardingProver {
  /** Exceeds every generation that a lease can have. */
  private static final int SECOND_SHUFFLE_GENERATION_OFFSET = 1 << 20;

  private final BlobReader blobs;
  private final Map<Hash, List<Fault>> faultsByBlobId = new ConcurrentHashMap<>();

  CheatingProver(TrusteeProver delegate, NodeContext context, BlobReader blobs) {
    super(delegate, context);
    this.blobs = blobs;
  }

  /** An invalid deal has valid proofs, and shares that do not match its commitments. */
  @Override
  public Deal createDeal() {
    Optional<Fault> lastShareFault = findFault(FaultMode.INVALID_LAST_SHARE);
    if (lastShareFault.isPresent()) {
      context.getHarness().confirmFault(lastShareFault.get());
      return createCheatingDeal(getParameters().getMemberCount() - 1);
    }
    Optional<Fault> fault = findFault(FaultMode.INVALID_DEAL);
    if (fault.isEmpty()) {
      return findFault(FaultMode.LATE_COMPLAINT).isPresent()
          ? createCheatingDeal(context.getSelf().index())
          : delegate.createDeal();
    }
    context.getHarness().confirmFault(fault.get());
    DkgParameters parameters = getParameters();
    Scalar secret = deriveSecret();
    return Deal.fromSecrets(
        parameters,
        context.getSelf().index(),
        Collections.nCopies(parameters.threshold(), secret),
        Collections.nCopies(parameters.getMemberCount(), Scalar.ONE),
        secret);
  }

  /** A cheater that stays in the dealer set has no choice but to prove the valid share. */
  @Override
  public VerifiableShare createVerifiableShare(int recipientIndex) {
    return findFault(FaultMode.INVALID_LAST_SHARE)
            .or(() -> findFault(FaultMode.LATE_COMPLAINT))
            .isPresent()
        ? VerifiableShare.create(
            getParameters(),
            context.getSelf().index(),
            recipientIndex,
            deriveSecret(),
            context.getKey().getSeed())
        : delegate.createVerifiableShare(recipientIndex);
  }

  /** A late complainer first confirms the key. */
  @Override
  public List<Complaint> createComplaints(Map<Integer, Deal> deals) {
    return findFault(FaultMode.LATE_COMPLAINT).isPresent()
        ? List.of()
        : delegate.createComplaints(deals);
  }

  @Override
  public ShuffleDraft shuffleList(ShuffleSecrets secrets, ListHandle input) {
    Optional<Fault> inputFault = findFault(FaultMode.ACCEPT_INVALID_INPUT);
    Optional<ListHandle> rejectedList = inputFault.flatMap(_ -> findRejectedOutput());
    ShuffleDraft draft = delegate.shuffleList(secrets, rejectedList.orElse(input));
    List<Fault> faults = new ArrayList<>(rejectedList.flatMap(_ -> inputFault).stream().toList());
    for (FaultMode mode : ListTampering.MODES) {
      Optional<Fault> fault = findFault(mode);
      if (fault.isPresent()) {
        CiphertextList output = CiphertextList.decode(draft.output());
        ListTampering.alterList(
            output, mode, forgeBallot(context.getSnapshot().getElectionKey().orElseThrow()));
        draft = new ShuffleDraft(output.toRecords(), draft.seed(), draft.prover());
        faults.add(fault.get());
      }
    }
    Optional<Fault> seedFault = findFault(FaultMode.FALSE_SEED);
    if (seedFault.isPresent() && draft.seed().get().isPresent()) {
      Hash falseSeed = Hash.compute(draft.seed().get().orElseThrow().toBytes());
      draft = new ShuffleDraft(draft.output(), () -> Optional.of(falseSeed), draft.prover());
      faults.add(seedFault.get());
    }
    if (!faults.isEmpty()) {
      faultsByBlobId.put(computeBlobId(draft.output()), faults);
    }
    return draft;
  }

  /** An invalid share is consistently computed and proved, but with another key share. */
  @Override
  public Optional<PointArray> computeSharePoints(
      Ceremony ceremony, ListHandle list, IndexRange range) {
    return findFault(FaultMode.INVALID_DECRYPTION_SHARE).isPresent()
        ? Optional.of(list.readPoints(ListHandle.Component.FIRST, range).multiply(deriveSecret()))
        : delegate.computeSharePoints(ceremony, list, range);
  }

  @Override
  public ProvenShare proveShare(
      Ceremony ceremony, ListHandle list, IndexRange shard, RecordSource points) {
    Optional<Fault> fault = findFault(FaultMode.INVALID_DECRYPTION_SHARE);
    if (fault.isEmpty()) {
      return delegate.proveShare(ceremony, list, shard, points);
    }
    Hash authorContext = AuthorContexts.computeContext(context.getManifest(), context.getSelf());
    // The fault may have begun after the points were computed.
    ProvenShare share =
        new ThresholdDecryption(list.readRange(shard)).createShare(authorContext, deriveSecret());
    faultsByBlobId.put(computeBlobId(share.share()), List.of(fault.get()));
    return share;
  }

  /** Returns the faults that falsified {@code blob}. */
  List<Fault> listAppliedFaults(BlobReference blob) {
    return faultsByBlobId.getOrDefault(blob.id(), List.of());
  }

  /** Returns a valid shuffle of the leased list that differs from the trustee's regular one. */
  ShuffleDraft computeSecondShuffle() {
    ElectionSnapshot snapshot = context.getSnapshot();
    Cascade cascade = snapshot.cascade().orElseThrow();
    Lease lease =
        cascade.getLeaseHistory().reversed().stream()
            .map(LeaseRecord::lease)
            .filter(granted -> granted.holder().equals(context.getSelf()))
            .findFirst()
            .orElseThrow();
    CascadeVerifier verifier = new CascadeVerifier(context.getManifest(), blobs);
    ListHandle input = verifier.getList(snapshot, lease.inputHash());
    if (verifier.getProofVerifier() instanceof BayerGrothVerifier bayerGroth) {
      // Only another seed gives another output. The author and the statement stay the same.
      TrusteeProver other =
          new SeededProver(context.getManifest(), context.getKey(), Hash.compute(), bayerGroth);
      return new RecordingProver(other, context)
          .shuffleList(
              new ShuffleSecrets.BayerGroth(
                  bayerGroth.createParameters(snapshot), lease.inputHash(), Hash.generateNonce()),
              input);
    }
    int generation = SECOND_SHUFFLE_GENERATION_OFFSET + lease.generation();
    ShuffleFactors factors = precomputeFactors(snapshot.getElectionKey().orElseThrow(), generation);
    return new RecordingProver(delegate, context)
        .shuffleList(new ShuffleSecrets.TereliusWikstrom(factors), input);
  }

  /** Returns a valid decryption share of the ballots in roll order. */
  ProvenShare decryptUnmixedBallots(IndexRange shard) {
    ElectionSnapshot snapshot = context.getSnapshot();
    return new RecordingProver(delegate, context)
        .createDecryptionShare(
            snapshot.getCeremony(context.getSelf().role()),
            CiphertextList.decode(snapshot.cascade().orElseThrow().getInput()),
            shard)
        .orElseThrow();
  }

  /** Returns a deal of a constant polynomial in which only the victim's share is invalid. */
  private Deal createCheatingDeal(int victimIndex) {
    DkgParameters parameters = getParameters();
    Scalar secret = deriveSecret();
    List<Scalar> coefficients =
        new ArrayList<>(Collections.nCopies(parameters.threshold(), Scalar.ZERO));
    coefficients.set(0, secret);
    List<Scalar> shares = new ArrayList<>(Collections.nCopies(parameters.getMemberCount(), secret));
    shares.set(victimIndex, Scalar.ONE);
    return Deal.fromSecrets(parameters, context.getSelf().index(), coefficients, shares, secret);
  }

  private Optional<ListHandle> findRejectedOutput() {
    return context.getSnapshot().cascade().orElseThrow().getShuffles().reversed().stream()
        .filter(shuffle -> shuffle.status() == ReviewStatus.REJECTED)
        .findFirst()
        .map(this::readOutput);
  }

  private CiphertextList readOutput(Review<ShuffleMessage> shuffle) {
    return CiphertextList.decode(
        BlobRecords.open(blobs, shuffle.getMessage().output().reference()));
  }

  private Ciphertext forgeBallot(Point electionKey) {
    Manifest manifest = context.getManifest();
    Point vote =
        manifest.getAnswerCodec().encode(Collections.nCopies(manifest.getQuestions().size(), 1));
    return Ciphertext.encrypt(vote, electionKey, deriveSecret());
  }

  private DkgParameters getParameters() {
    return context.getManifest().getDkgParameters(context.getSelf().role());
  }

  private Scalar deriveSecret() {
    return context.getKey().getSeed().deriveScalar("testkit/cheat");
  }

  private Optional<Fault> findFault(FaultMode mode) {
    return context.getHarness().findFault(mode);
  }
}
