package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireDistinct;
import static org.mixvote.election.json.Constraints.requireRange;

import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.Role;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.key.Signature;

/**
 * The JSON structure of a manifest. The order of the components is part of the format.
 *
 * @param rules absent in version 1
 */
record ManifestDocument(
    int formatVersion,
    Hash nonce,
    boolean rehearsal,
    LocalizedText title,
    List<Question> questions,
    @Nullable Presentation presentation,
    OffsetDateTime openingTime,
    OffsetDateTime closingTime,
    boolean revotingAllowed,
    long revoteIntervalMs,
    int minimumBallotCount,
    Timeouts timeouts,
    @Nullable RuleSettings rules,
    List<Identity> replicas,
    List<Identity> mixers,
    List<Identity> registrars,
    Committee replicaCommittee,
    Committee mixerCommittee,
    SignedRoll roll) {

  private static final long MAXIMUM_REVOTE_INTERVAL_MS = 24L * 60 * 60 * 1000;

  record SignedRoll(Hash hash, int size, List<Signature> signatures) {
    BlobReference toReference() {
      return new BlobReference(hash, Point.BYTE_COUNT, size);
    }
  }

  ManifestDocument {
    ElectionRules.requireFormatVersion(formatVersion, rules);
  }

  /** Checks every rule that the components' own types do not, except the roll's signatures. */
  void validateSettings() {
    requireRange("question count", questions.size(), 1, AnswerCodec.MAXIMUM_QUESTION_COUNT);
    requireDistinct("question id", questions.stream().map(Question::id));
    requireRange("revote_interval_ms", revoteIntervalMs, 0, MAXIMUM_REVOTE_INTERVAL_MS);
    int maximumRollSize = ElectionRules.getMaximumRollSize(formatVersion);
    requireRange("minimum_ballot_count", minimumBallotCount, 1, maximumRollSize);
    ElectionRules.requirePresentationSupport(this);
    if (Presentation.EMPTY.equals(presentation)) {
      throw new MalformedDataException("presentation is empty, expected no such key");
    }
    validateTimes();
    if (rules != null) {
      rules.validateAgainst(this);
    }
    validateParticipants();
    requireCommittee(replicaCommittee, Committee.ofReplicas(replicas.size()));
    requireCommittee(mixerCommittee, Committee.ofMixers(mixers.size()));
    requireRange("roll size", roll.size(), 1, maximumRollSize);
  }

  private void validateTimes() {
    requireRange("year of opening_time", openingTime.getYear(), 1970, 9999);
    requireRange("year of closing_time", closingTime.getYear(), 1970, 9999);
    if (openingTime.toEpochSecond() < 0 || !closingTime.isAfter(openingTime)) {
      throw new MalformedDataException(
          "opening_time %s must be before closing_time %s, and not before the epoch"
              .formatted(openingTime, closingTime));
    }
  }

  private void validateParticipants() {
    requireMembers(Role.REPLICA, replicas, Manifest.MAXIMUM_REPLICA_COUNT);
    requireMembers(Role.MIXER, mixers, Manifest.MAXIMUM_MIXER_COUNT);
    requireMembers(Role.REGISTRAR, registrars, Manifest.MAXIMUM_REGISTRAR_COUNT);
    List<Identity> all = Stream.of(replicas, mixers, registrars).flatMap(List::stream).toList();
    requireDistinct("signing_key", all.stream().map(identity -> identity.signingKey().toHex()));
    requireDistinct(
        "encryption_key",
        all.stream().map(identity -> HexFormat.of().formatHex(identity.encryptionKey().toBytes())));
  }

  void verifyRollSignatures() {
    if (roll.signatures().size() != registrars.size()) {
      throw new MalformedDataException(
          "the roll has %s signatures, expected one from each of %s registrars"
              .formatted(roll.signatures().size(), registrars.size()));
    }
    for (int index = 0; index < registrars.size(); index++) {
      RollSignatures.verify(
          nonce, roll.toReference(), registrars.get(index), roll.signatures().get(index));
    }
  }

  private static void requireMembers(Role role, List<Identity> members, int maximumCount) {
    requireRange(role + " count", members.size(), 1, maximumCount);
    for (Identity member : members) {
      if (member.role() != role) {
        throw new MalformedDataException(
            "'%s' is listed as a %s, but has the identity of a %s"
                .formatted(member.name(), role, member.role()));
      }
    }
  }

  private static void requireCommittee(Committee actual, Committee expected) {
    if (!actual.equals(expected)) {
      throw new MalformedDataException(
          "unsafe thresholds: found %s, but the member count requires %s"
              .formatted(actual, expected));
    }
  }
}
