package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.dkg.DkgParameters;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.key.VerifyingKey;

/** The validated definition of an election. SHA-256 of its canonical JSON is the election id. */
public final class Manifest {
  public static final int MAXIMUM_BYTE_COUNT = DocumentFiles.MAXIMUM_BYTE_COUNT;
  public static final int MAXIMUM_REPLICA_COUNT = 31;
  public static final int MAXIMUM_MIXER_COUNT = 400;
  public static final int MAXIMUM_REGISTRAR_COUNT = 8;

  private final ManifestDocument document;
  private final byte[] bytes;
  private final LogIdentity logIdentity;
  private final ElectionRules rules;
  private final AnswerCodec answerCodec;

  Manifest(ManifestDocument document) {
    document.validateSettings();
    document.verifyRollSignatures();
    this.document = document;
    bytes = Json.encode(document);
    requireByteCount(bytes);
    logIdentity =
        new LogIdentity(
            Hash.compute(bytes), document.replicas().stream().map(Identity::signingKey).toList());
    rules = ElectionRules.from(document);
    answerCodec =
        new AnswerCodec(
            document.questions().stream().map(question -> question.choices().size()).toList(),
            rules.isFirstCounterRequired());
  }

  public static ManifestBuilder builder() {
    return new ManifestBuilder();
  }

  /** Decodes a manifest, and refuses any encoding but the canonical one. */
  public static Manifest decode(byte[] bytes) {
    requireByteCount(bytes);
    Manifest manifest = new Manifest(Json.decode(bytes, ManifestDocument.class));
    int offset = Arrays.mismatch(bytes, manifest.bytes);
    if (offset >= 0) {
      throw new MalformedDataException(
          "the manifest is not canonical at byte " + offset + ": it was edited or reformatted");
    }
    return manifest;
  }

  /** Decodes a manifest from an untrusted source. */
  public static Manifest decode(byte[] bytes, Hash pinnedElectionId) {
    Hash electionId = Hash.compute(bytes);
    if (!electionId.equals(pinnedElectionId)) {
      throw new VerificationException(
          "manifest.election_id",
          "the manifest has election id %s, expected %s".formatted(electionId, pinnedElectionId));
    }
    return decode(bytes);
  }

  public static Manifest read(Path file) throws IOException {
    return DocumentFiles.readDocument(file, "a manifest", Manifest::decode);
  }

  public void write(Path file) throws IOException {
    DurableFiles.createFile(file, bytes);
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  /** Does the first {@link #decode} call's one-time work, for a thread that is otherwise idle. */
  public static void prepareDecoder() {
    Json.prepareMapping(ManifestDocument.class);
  }

  public Hash getElectionId() {
    return logIdentity.logId();
  }

  public Hash getNonce() {
    return document.nonce();
  }

  public LocalizedText getTitle() {
    return document.title();
  }

  public List<Question> getQuestions() {
    return List.copyOf(document.questions());
  }

  public Presentation getPresentation() {
    return Objects.requireNonNullElse(document.presentation(), Presentation.EMPTY);
  }

  public AnswerCodec getAnswerCodec() {
    return answerCodec;
  }

  /** Returns the opening time as first scheduled. */
  public OffsetDateTime getOpeningTime() {
    return document.openingTime();
  }

  /** Returns the closing time as first scheduled; the log can postpone it. */
  public OffsetDateTime getClosingTime() {
    return document.closingTime();
  }

  public boolean isRevotingAllowed() {
    return document.revotingAllowed();
  }

  public long getRevoteIntervalMs() {
    return document.revoteIntervalMs();
  }

  public int getMinimumBallotCount() {
    return document.minimumBallotCount();
  }

  public boolean isRehearsal() {
    return document.rehearsal();
  }

  public Timeouts getTimeouts() {
    return document.timeouts();
  }

  public ElectionRules getRules() {
    return rules;
  }

  public ShuffleScheme getShuffleScheme() {
    return rules.shuffleScheme();
  }

  /** Returns the settings as written, for a draft or a preview. Rules use {@link #getRules}. */
  public Optional<RuleSettings> getRuleSettings() {
    return Optional.ofNullable(document.rules());
  }

  /** Returns the duration of a trustee's first lease for {@code ballotCount} ballots. */
  public long computeLeaseDurationMs(int ballotCount) {
    return rules.cascade().computeTurnMs(1, /* hasWaiver= */ false, ballotCount);
  }

  public int getRollSize() {
    return document.roll().size();
  }

  public BlobReference getRollReference() {
    return document.roll().toReference();
  }

  public LogIdentity getLogIdentity() {
    return logIdentity;
  }

  public List<Identity> getReplicas() {
    return getParticipants(Role.REPLICA);
  }

  public List<Identity> getMixers() {
    return getParticipants(Role.MIXER);
  }

  public List<Identity> getRegistrars() {
    return getParticipants(Role.REGISTRAR);
  }

  public List<Identity> getParticipants(Role role) {
    return Collections.unmodifiableList(
        switch (role) {
          case MIXER -> document.mixers();
          case REPLICA -> document.replicas();
          case REGISTRAR -> document.registrars();
        });
  }

  /** Returns the identity of {@code trustee}, or throws {@link MalformedDataException}. */
  public Identity getIdentity(TrusteeId trustee) {
    List<Identity> members = getParticipants(trustee.role());
    requireRange(trustee.role() + " index", trustee.index(), 0, members.size() - 1L);
    return members.get(trustee.index());
  }

  /** Returns the mixers, then the replicas. */
  public List<TrusteeId> getTrustees() {
    return Stream.of(document.mixerCommittee(), document.replicaCommittee())
        .flatMap(committee -> committee.getMembers().stream())
        .toList();
  }

  public Committee getCommittee(Role role) {
    return switch (role) {
      case MIXER -> document.mixerCommittee();
      case REPLICA -> document.replicaCommittee();
      case REGISTRAR -> throw new IllegalArgumentException("role registrar has no committee");
    };
  }

  public DkgParameters getDkgParameters(Role role) {
    return new DkgParameters(
        getElectionId(),
        role.toString(),
        getCommittee(role).threshold(),
        getParticipants(role).stream().map(Identity::encryptionKey).toList());
  }

  public Optional<TrusteeId> findTrustee(VerifyingKey signingKey) {
    return getTrustees().stream()
        .filter(trustee -> getIdentity(trustee).signingKey().equals(signingKey))
        .findFirst();
  }

  /** Returns the index at which the manifest lists both public keys of {@code key} in its role. */
  public int requireIndex(KeyFile key) {
    Identity identity = key.getIdentity();
    List<Identity> members = getParticipants(key.getRole());
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).signingKey().equals(identity.signingKey())
          && members.get(index).encryptionKey().equals(identity.encryptionKey())) {
        return index;
      }
    }
    throw new VerificationException(
        "manifest.participant",
        "election %s has no %s with the keys of '%s'"
            .formatted(getElectionId(), key.getRole(), key.getName()));
  }

  public TrusteeId requireTrustee(KeyFile key) {
    return new TrusteeId(key.getRole(), requireIndex(key));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Manifest manifest && getElectionId().equals(manifest.getElectionId());
  }

  @Override
  public int hashCode() {
    return getElectionId().hashCode();
  }

  @Override
  public String toString() {
    return "election " + getElectionId();
  }

  private static void requireByteCount(byte[] bytes) {
    requireRange("byte count of the manifest", bytes.length, 1, MAXIMUM_BYTE_COUNT);
  }
}
