package org.mixvote.election.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.ReissuePart;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RollSignatures;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

/**
 * A manifest with every participant's and voter's secret, all deterministic. It has two registrars
 * and the question {@code bridge} with the choices {@code yes} and {@code no}.
 */
public final class TestElection {
  public static final OffsetDateTime OPENING_TIME =
      OffsetDateTime.parse("2030-06-02T06:00:00+02:00");
  public static final OffsetDateTime CLOSING_TIME = OPENING_TIME.plusHours(14);

  public static final CascadeSettings CASCADE_WITH_DEADLINE =
      new CascadeSettings(13_000, 19_000, 420_000, 0);

  /**
   * The key deadline precedes every test's clock, one tick can cross the suspension window, and no
   * turn elapses in real time on a loaded machine.
   */
  public static final RuleSettings RULE_SETTINGS = createRuleSettings(/* verifiableShares= */ null);

  /** Like {@link #RULE_SETTINGS}, which are those of version 2. */
  public static final RuleSettings VERSION_3_RULE_SETTINGS =
      createRuleSettings(/* verifiableShares= */ true);

  /** Like {@link #VERSION_3_RULE_SETTINGS}, with the Bayer-Groth proof. */
  public static final RuleSettings VERSION_4_RULE_SETTINGS =
      VERSION_3_RULE_SETTINGS.withShuffle(ShuffleSettings.BAYER_GROTH);

  /** Version 4 with the proof that has commitments. */
  public static final RuleSettings VERSION_4_COMMITMENT_RULE_SETTINGS =
      VERSION_3_RULE_SETTINGS.withShuffle(ShuffleSettings.TERELIUS_WIKSTROM);

  private static final Hash NONCE = Hash.compute("test nonce".getBytes(UTF_8));
  private static final int REGISTRAR_COUNT = 2;

  private final Map<Role, List<KeyFile>> keys;
  private final List<CredentialKey> credentials;
  private final Roll roll;
  private final Manifest manifest;

  public TestElection(int replicaCount, int mixerCount, int rollSize) {
    this(replicaCount, mixerCount, rollSize, builder -> builder);
  }

  /** Creates an election whose manifest {@code settings} adjusts. */
  public TestElection(
      int replicaCount, int mixerCount, int rollSize, UnaryOperator<ManifestBuilder> settings) {
    this(replicaCount, mixerCount, IntStream.range(0, rollSize), settings);
  }

  /** Creates a roll with the credential of each of {@code credentialIndexes}, which may repeat. */
  public TestElection(
      int replicaCount,
      int mixerCount,
      IntStream credentialIndexes,
      UnaryOperator<ManifestBuilder> settings) {
    keys =
        Map.of(
            Role.REPLICA, createKeys(Role.REPLICA, replicaCount),
            Role.MIXER, createKeys(Role.MIXER, mixerCount),
            Role.REGISTRAR, createKeys(Role.REGISTRAR, REGISTRAR_COUNT));
    credentials =
        credentialIndexes.parallel().mapToObj(index -> deriveCredential(index, 0)).toList();
    ByteWriter rollKeys = new ByteWriter();
    credentials.forEach(credential -> rollKeys.writeBytes(credential.getPublicKeyBytes()));
    roll = Roll.of(rollKeys.toBytes());
    manifest = settings.apply(createBuilder()).build();
  }

  /** Returns a builder with this election's participants and roll, and the default settings. */
  public ManifestBuilder createBuilder() {
    return Manifest.builder()
        .setNonce(NONCE)
        .setTitle(LocalizedText.ofEnglish("Test referendum"))
        .setQuestions(List.of(Question.of("bridge", List.of("yes", "no"))))
        .setOpeningTime(OPENING_TIME)
        .setClosingTime(CLOSING_TIME)
        .setRuleSettings(RULE_SETTINGS)
        .setReplicas(getIdentities(Role.REPLICA))
        .setMixers(getIdentities(Role.MIXER))
        .setRegistrars(getIdentities(Role.REGISTRAR))
        .setRoll(
            roll.getReference(),
            getKeys(Role.REGISTRAR).stream()
                .map(key -> RollSignatures.sign(NONCE, roll.getReference(), key))
                .toList());
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns entry 0 of the log for which this class signs entries and acknowledgements. */
  public Tick getFirstTick() {
    return new Tick(manifest.getOpeningTime().minusDays(1).toInstant().toEpochMilli());
  }

  public Hash getFirstEntryHash() {
    return MerkleHash.hashLeaf(getFirstTick().toEntry());
  }

  public Roll getRoll() {
    return roll;
  }

  public List<KeyFile> getKeys(Role role) {
    return keys.get(role);
  }

  public KeyFile getKey(TrusteeId trustee) {
    return getKeys(trustee.role()).get(trustee.index());
  }

  public CredentialKey getCredential(int rollIndex) {
    return credentials.get(rollIndex);
  }

  /** Returns the credential of a reissue, or that of the roll if {@code issueNumber} is 0. */
  public CredentialKey deriveCredential(int rollIndex, int issueNumber) {
    return CredentialKey.derive(
        NONCE,
        rollIndex,
        getKeys(Role.REGISTRAR).stream()
            .map(key -> VoterCode.derive(key.getSeed(), NONCE, rollIndex, issueNumber))
            .toList());
  }

  public byte[] signEntry(TrusteeId author, TrusteeMessage message) {
    return TrusteeEntry.sign(manifest, getFirstEntryHash(), getKey(author), message).toEntry();
  }

  public DealMessage createDeal(TrusteeId dealer) {
    return new DealMessage(
        Deal.create(
            manifest.getDkgParameters(dealer.role()), dealer.index(), getKey(dealer).getSeed()));
  }

  /** Returns a deal that passes the public checks, but in which every share is wrong. */
  public DealMessage createCheatingDeal(TrusteeId dealer) {
    return createCheatingDeal(dealer, _ -> true);
  }

  /** Returns a deal in which only the share of {@code victimIndex} is wrong. */
  public DealMessage createCheatingDeal(TrusteeId dealer, int victimIndex) {
    return createCheatingDeal(dealer, index -> index == victimIndex);
  }

  /** Returns the verifiable share of {@link #createDeal} for {@code memberIndex}. */
  public VerifiableShareMessage createVerifiableShare(TrusteeId dealer, int memberIndex) {
    return new VerifiableShareMessage(
        Deal.createVerifiableShare(
            manifest.getDkgParameters(dealer.role()),
            dealer.index(),
            memberIndex,
            getKey(dealer).getSeed()));
  }

  /** Returns the valid share that {@link #createCheatingDeal} should give {@code memberIndex}. */
  public VerifiableShareMessage createCorrectedShare(TrusteeId dealer, int memberIndex) {
    return new VerifiableShareMessage(
        VerifiableShare.create(
            manifest.getDkgParameters(dealer.role()),
            dealer.index(),
            memberIndex,
            Scalar.ONE,
            getKey(dealer).getSeed()));
  }

  private static RuleSettings createRuleSettings(@Nullable Boolean verifiableShares) {
    return new RuleSettings(
        OffsetDateTime.parse("1970-01-01T00:00:00Z"),
        /* suspensionWindowMs= */ 5000,
        CASCADE_WITH_DEADLINE.scaleTimes(20),
        verifiableShares,
        /* shuffle= */ null,
        /* allowanceMs= */ null,
        /* embargoTime= */ null);
  }

  /** The polynomial is the constant 1. */
  private DealMessage createCheatingDeal(TrusteeId dealer, IntPredicate isVictim) {
    DkgParameters parameters = manifest.getDkgParameters(dealer.role());
    return new DealMessage(
        Deal.fromSecrets(
            parameters,
            dealer.index(),
            IntStream.range(0, parameters.threshold())
                .mapToObj(degree -> degree == 0 ? Scalar.ONE : Scalar.ZERO)
                .toList(),
            IntStream.range(0, parameters.getMemberCount())
                .mapToObj(index -> isVictim.test(index) ? Scalar.ZERO : Scalar.ONE)
                .toList(),
            Scalar.of(7)));
  }

  public ComplaintMessage createComplaint(TrusteeId complainer, int dealerIndex, Deal deal) {
    return new ComplaintMessage(
        Complaint.create(
            manifest.getDkgParameters(complainer.role()),
            dealerIndex,
            deal,
            complainer.index(),
            getKey(complainer).getDecryptionKey()));
  }

  /** Replaces the credential of {@code replacedIssueNumber} by that of {@code issueNumber}. */
  public ReissueEntry createReissue(int rollIndex, int replacedIssueNumber, int issueNumber) {
    Point replacedKey =
        Point.decode(deriveCredential(rollIndex, replacedIssueNumber).getPublicKeyBytes());
    List<ReissuePart> parts = new ArrayList<>();
    for (KeyFile key : getKeys(Role.REGISTRAR)) {
      VoterCode code = VoterCode.derive(key.getSeed(), NONCE, rollIndex, issueNumber);
      parts.add(
          ReissuePart.create(
              manifest, key, rollIndex, replacedKey, code.deriveKeyPart(NONCE, rollIndex)));
    }
    return new ReissueEntry(rollIndex, replacedKey, parts);
  }

  /** Revokes {@code rollIndex}, naming the key of {@code issueNumber}. */
  public RevocationEntry createRevocation(int rollIndex, int issueNumber, RevocationReason reason) {
    Point key = Point.decode(deriveCredential(rollIndex, issueNumber).getPublicKeyBytes());
    byte[] message =
        new RevocationEntry(rollIndex, key, reason, List.of()).buildSignedMessage(manifest);
    return new RevocationEntry(
        rollIndex,
        key,
        reason,
        getKeys(Role.REGISTRAR).stream()
            .map(signer -> signer.getSigningKey().sign(message))
            .toList());
  }

  public CancellationEntry signCancellation(String reason) {
    return signQuorumEntry(signatures -> new CancellationEntry(reason, signatures));
  }

  /** Signs {@code reschedule} with the smallest quorum. */
  public RescheduleEntry signReschedule(Reschedule reschedule) {
    return new RescheduleEntry(reschedule, signWithQuorum(key -> reschedule.sign(manifest, key)));
  }

  /** Confirms the close of the polls that were suspended at {@code suspendedTimeMs}. */
  public CloseConfirmationEntry signCloseConfirmation(long suspendedTimeMs) {
    return signQuorumEntry(signatures -> new CloseConfirmationEntry(suspendedTimeMs, signatures));
  }

  public EmbargoExtensionEntry signEmbargoExtension(long embargoTimeMs) {
    return signQuorumEntry(signatures -> new EmbargoExtensionEntry(embargoTimeMs, signatures));
  }

  private <E extends QuorumEntry> E signQuorumEntry(Function<List<ReplicaSignature>, E> factory) {
    byte[] message = factory.apply(List.of()).buildSignedMessage(manifest);
    return factory.apply(
        signWithQuorum(
            key ->
                new ReplicaSignature(
                    manifest.requireIndex(key), key.getSigningKey().sign(message))));
  }

  /** Acknowledges {@code reference} with the smallest quorum, without storing anything. */
  public StoredBlob acknowledgeBlob(BlobReference reference) {
    return acknowledgeBlob(getFirstEntryHash(), reference);
  }

  public StoredBlob acknowledgeBlob(Hash firstEntryHash, BlobReference reference) {
    return new StoredBlob(
        reference,
        signWithQuorum(
            key ->
                StoredBlob.acknowledge(
                    manifest.getElectionId(),
                    firstEntryHash,
                    reference,
                    manifest.requireIndex(key),
                    key.getSigningKey())));
  }

  /** Returns the checkpoint of {@code tree}, signed by the replicas at {@code signerIndexes}. */
  public CertifiedCheckpoint certifyTree(MemoryTree tree, IntStream signerIndexes) {
    Checkpoint checkpoint =
        new Checkpoint(manifest.getElectionId(), tree.getSize(), tree.computeRoot());
    return new CertifiedCheckpoint(
        checkpoint,
        signerIndexes
            .mapToObj(
                index -> checkpoint.sign(index, getKey(TrusteeId.ofReplica(index)).getSigningKey()))
            .toList());
  }

  private List<ReplicaSignature> signWithQuorum(Function<KeyFile, ReplicaSignature> signer) {
    return getKeys(Role.REPLICA).stream()
        .limit(manifest.getLogIdentity().getQuorumSize())
        .map(signer)
        .toList();
  }

  private List<Identity> getIdentities(Role role) {
    return getKeys(role).stream().map(KeyFile::getIdentity).toList();
  }

  private static List<KeyFile> createKeys(Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> role + " " + index)
        .map(
            name ->
                KeyFile.of(
                    role, name, SecretSeed.fromBytes(Hash.compute(name.getBytes(UTF_8)).toBytes())))
        .toList();
  }
}
