package org.mixvote.election.verification;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.decryption.AggregateShare;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.LagrangeCombination;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.dkg.ShareRecipient;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** Every trustee of a small election, posting real proofs to an in-memory board. */
public final class ProvingTrustees implements BlobReader {
  private final TestElection election;
  private final ElectionDriver driver;
  private final Manifest manifest;
  private final CascadeVerifier verifier;
  private final Map<BlobReference, Blob> blobs = new ConcurrentHashMap<>();
  private Optional<SecretSeed> shuffleSeed = Optional.empty();

  public ProvingTrustees(TestElection election, ElectionDriver driver) {
    this.election = election;
    this.driver = driver;
    this.manifest = election.getManifest();
    this.verifier = new CascadeVerifier(manifest, this);
    blobs.put(manifest.getRollReference(), election.getRoll().toBlob());
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return Optional.ofNullable(blobs.get(reference))
        .orElseThrow(() -> new IOException("no blob " + reference.id()));
  }

  public StoredBlob storeRecords(RecordSource records) {
    Blob blob = BlobRecords.toBlob(records);
    blobs.put(blob.getReference(), blob);
    return election.acknowledgeBlob(blob.getReference());
  }

  public CommitmentMessage createCommitment(TrusteeId author) {
    ProvenCommitment proven =
        createProver(author).proveCommitment(AuthorContexts.computeContext(manifest, author));
    return new CommitmentMessage(
        storeRecords(proven.commitment()), storeRecords(proven.proofRecords()), proven.proof());
  }

  public void decideCommitment(TrusteeId author, CommitmentMessage message, boolean isAccepted) {
    driver.postMessage(author, message);
    driver.decideReview(driver.getSnapshot().findCommitment(author).orElseThrow(), isAccepted);
  }

  /** Posts the author's {@code Ready} after close, with any commitment and keep list it needs. */
  public void acquireLease(TrusteeId author) {
    if (manifest.getShuffleScheme().hasCommitments()) {
      acquireLease(author, createKeepList(author));
    } else {
      driver.postReady(author);
    }
  }

  public RecordSource createKeepList(TrusteeId author) {
    int ballotCount = driver.getCascade().getInput().getBallotCount();
    return createProver(author).createKeepList(ballotCount);
  }

  public void acquireLease(TrusteeId author, RecordSource keepList) {
    decideCommitment(author, createCommitment(author), true);
    driver.postMessage(author, new ReadyMessage(1, storeRecords(keepList)));
  }

  /** Shuffles what {@code substitution} makes of the live lease's input. */
  public ShuffleMessage createShuffle(UnaryOperator<CiphertextList> substitution) {
    Lease lease = driver.getLease();
    ElectionSnapshot snapshot = driver.getSnapshot();
    CiphertextList input =
        substitution.apply(verifier.getList(snapshot, lease.inputHash()).readAll());
    if (verifier.getProofVerifier() instanceof BayerGrothVerifier bayerGroth) {
      return proveShuffle(bayerGroth.createParameters(snapshot), lease, input);
    }
    ShuffleProver prover = createProver(lease.holder());
    ShuffleFactors factors =
        prover.precomputeFactors(snapshot.getElectionKey().orElseThrow(), lease.generation());
    ProvenShuffle proven = prover.shuffle(factors, input).prove();
    return new ShuffleMessage(
        lease.attempt(),
        lease.inputHash(),
        storeRecords(proven.output()),
        storeRecords(proven.reply()),
        proven.proof());
  }

  private ShuffleMessage proveShuffle(
      CascadeParameters parameters, Lease lease, CiphertextList input) {
    Hash salt =
        PlaceholderMessages.hashName(
            "salt of lease " + lease.number() + " for " + input.toRecords().computeContentHash());
    StepProver prover =
        Shuffler.prepare(
                parameters,
                shuffleSeed.orElseGet(() -> deriveSeed(lease.holder())),
                AuthorContexts.computeContext(manifest, lease.holder()),
                lease.inputHash())
            .prepareProver(salt);
    StoredBlob output = storeRecords(prover.shuffle(input).toRecords());
    return new ShuffleMessage(
        lease.attempt(),
        lease.inputHash(),
        output,
        storeRecords(prover.prove(output.reference().id())),
        new InlineProof.BayerGroth(salt));
  }

  private SecretSeed deriveSeed(TrusteeId author) {
    return election
        .getKey(author)
        .deriveTrusteeSeed(manifest.getElectionId(), election.getFirstEntryHash());
  }

  /** Makes Bayer-Groth shuffles derive from {@code seed} instead of their authors' keys. */
  public void setShuffleSeed(SecretSeed seed) {
    shuffleSeed = Optional.of(seed);
  }

  public void decideShuffle(ShuffleMessage message, boolean isAccepted) {
    driver.postMessage(driver.getLease().holder(), message);
    driver.decideReview(driver.getCascade().getPendingShuffle().orElseThrow(), isAccepted);
  }

  /** Runs an honest step for each mixer with an index in {@code [fromIndex, toIndex)}. */
  public void runHonestSteps(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      acquireLease(TrusteeId.ofMixer(index));
      decideShuffle(createShuffle(UnaryOperator.identity()), true);
    }
  }

  /** Posts a share of the list {@code decryptedListHash} as one of the sealed list. */
  public void postShare(TrusteeId author, Hash decryptedListHash) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    CiphertextList list = verifier.getList(snapshot, decryptedListHash).readAll();
    Scalar keyShare = recoverKeyShare(author);
    List<ShareShard> shards =
        snapshot.getShards().stream()
            .map(
                shard ->
                    new ThresholdDecryption(list.slice(shard))
                        .createShare(AuthorContexts.computeContext(manifest, author), keyShare))
            .map(proven -> new ShareShard(storeRecords(proven.share()).reference(), proven.proof()))
            .toList();
    driver.postMessage(author, new DecryptionShareMessage(getSealedListHash(), shards));
  }

  /** Posts the shares of {@code authors}, all plaintexts, and the authors' aggregate shares. */
  public void decryptHonestly(List<TrusteeId> authors) {
    authors.forEach(author -> postShare(author, getSealedListHash()));
    postAllPlaintexts();
    authors.forEach(author -> postAggregateShares(author, author));
  }

  public void postAllPlaintexts() {
    for (int index = 0; index < driver.getSnapshot().getShards().size(); index++) {
      postPlaintexts(TrusteeId.ofReplica(index), index, RecordCodec::encodePoints);
    }
  }

  /** Returns a shard's plaintexts, from the valid ones among the logged shares. */
  public PointArray combineShares(int shardIndex) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    DecryptionVerifier decryption = createDecryptionVerifier();
    List<List<AuthoredShare>> committees =
        Thresholds.selectEntries(
                manifest,
                snapshot.count().shares(),
                share -> decryption.checkShare(snapshot, share.author(), shardIndex).isEmpty())
            .orElseThrow()
            .stream()
            .map(
                shares ->
                    shares.stream()
                        .map(share -> decryption.openShare(snapshot, share.author(), shardIndex))
                        .toList())
            .toList();
    List<PointArray> segments = new ArrayList<>();
    decryption.hashShard(shardIndex).combineShares(committees, segments::add);
    return PointArray.concatenate(segments);
  }

  /** Posts each shard's plaintexts from the shares of {@code authors}, which stay off the board. */
  public void postPlaintextsWithoutShares(List<TrusteeId> authors) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    ListHandle sealedList = verifier.getList(snapshot, getSealedListHash());
    for (int index = 0; index < snapshot.getShards().size(); index++) {
      CiphertextList shard = sealedList.readRange(snapshot.getShards().get(index));
      List<SortedMap<Integer, PointArray>> committees = List.of(new TreeMap<>(), new TreeMap<>());
      for (TrusteeId author : authors) {
        committees
            .get(author.isMixer() ? 0 : 1)
            .put(author.index(), shard.first().multiply(recoverKeyShare(author)));
      }
      PointArray plaintexts = LagrangeCombination.combineShares(shard.second(), committees);
      driver.postMessage(
          TrusteeId.ofReplica(index),
          new PlaintextsMessage(
              getSealedListHash(), index, storeRecords(RecordCodec.encodePoints(plaintexts))));
    }
  }

  /** Posts what {@code encoder} makes of a shard's plaintexts. */
  public void postPlaintexts(
      TrusteeId author, int shardIndex, Function<PointArray, RecordSource> encoder) {
    PointArray plaintexts = combineShares(shardIndex);
    driver.postMessage(
        author,
        new PlaintextsMessage(
            getSealedListHash(), shardIndex, storeRecords(encoder.apply(plaintexts))));
  }

  /**
   * Answers the claims that {@code author} has not answered, with the key share of {@code
   * keyOwner}.
   */
  public void postAggregateShares(TrusteeId author, TrusteeId keyOwner) {
    Scalar keyShare = recoverKeyShare(keyOwner);
    for (PlaintextClaim claim : driver.getSnapshot().count().claims()) {
      if (!claim.hasShare(author)) {
        AggregateShare share =
            createDecryptionVerifier()
                .computeAggregate(claim)
                .createShare(AuthorContexts.computeContext(manifest, author), keyShare);
        driver.postMessage(
            author,
            new AggregateShareMessage(getSealedListHash(), claim.entry().entryHash(), share));
      }
    }
  }

  public void postAccusation(TrusteeId author, TrusteeId accused, int shardIndex) {
    DecryptionShareMessage share =
        driver.getSnapshot().count().findShare(accused).orElseThrow().message();
    driver.postMessage(
        author,
        new AccusationMessage(
            accused,
            shardIndex,
            election.acknowledgeBlob(share.shards().get(shardIndex).points())));
  }

  /** Has the first quorum of replicas post {@code tally}. */
  public void certifyTally(Tally tally) {
    for (int index = 0; index < manifest.getLogIdentity().getQuorumSize(); index++) {
      driver.postMessage(TrusteeId.ofReplica(index), new ResultMessage(getSealedListHash(), tally));
    }
  }

  public Hash getSealedListHash() {
    return driver.getSnapshot().getSealedListHash().orElseThrow();
  }

  /** Replaces the first ballot with a copy of the second. */
  public static CiphertextList dropFirstBallot(CiphertextList input) {
    int[] indexes = IntStream.range(0, input.size()).map(index -> Math.max(index, 1)).toArray();
    return new CiphertextList(input.first().gather(indexes), input.second().gather(indexes));
  }

  private ShuffleProver createProver(TrusteeId author) {
    return new ShuffleProver(
        verifier.getTereliusWikstromVerifier().getSession(), election.getKey(author).getSeed());
  }

  /** Skips the verification of the cascade, so that tests can decrypt a false one. */
  private DecryptionVerifier createDecryptionVerifier() {
    ElectionSnapshot snapshot = driver.getSnapshot();
    return new DecryptionVerifier(snapshot, this, verifier.getList(snapshot, getSealedListHash()));
  }

  private Scalar recoverKeyShare(TrusteeId author) {
    Scalar decryptionKey = election.getKey(author).getDecryptionKey();
    return new ShareRecipient(
            manifest.getDkgParameters(author.role()), author.index(), decryptionKey)
        .recoverKeyShare(
            driver.getSnapshot().getCeremony(author.role()).getDeals(),
            driver.getSnapshot().getCeremony(author.role()).getVerifiableShares(author.index()))
        .orElseThrow();
  }
}
