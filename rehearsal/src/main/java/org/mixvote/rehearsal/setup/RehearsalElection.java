package org.mixvote.rehearsal.setup;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.registrar.Registrar;
import org.mixvote.administration.registrar.Registrar.SignedRoll;
import org.mixvote.common.Hash;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.workload.WorkloadElection;

/** An election marked as a rehearsal, with every party's key in this process. */
public record RehearsalElection(
    Manifest manifest,
    Roll roll,
    List<KeyFile> replicaKeys,
    List<KeyFile> mixerKeys,
    List<Registrar> registrars) {
  private static final int REGISTRAR_COUNT = 2;
  private static final long SUSPENSION_WINDOW_MS = 60_000;

  /** A rehearsal has roll indexes, but no people to assign to them. */
  private static final Hash NO_ASSIGNMENT = Hash.compute();

  /** Keeps the scheduled times out of reach: a rehearsal brings both of them forward. */
  private static final Duration SCHEDULE_OFFSET = Duration.ofDays(30);

  /**
   * Generates all keys and takes the steps of the officials and of each registrar.
   *
   * @param shuffle null selects manifest version 3
   */
  public static RehearsalElection create(
      WorkloadElection election,
      int replicaCount,
      int mixerCount,
      Timeouts timeouts,
      CascadeSettings cascade,
      @Nullable ShuffleSettings shuffle) {
    return create(
        LocalizedText.ofEnglish("Rehearsal"),
        election.questions().stream()
            .map(question -> Question.of(question.id(), question.choices()))
            .toList(),
        election.rollSize(),
        createRules(
            election.revotingAllowed(), election.revoteIntervalMs(), timeouts, cascade, shuffle),
        replicaCount,
        mixerCount);
  }

  public static RehearsalElection create(
      LocalizedText title,
      List<Question> questions,
      int rollSize,
      ElectionDraft.Rules rules,
      int replicaCount,
      int mixerCount) {
    List<KeyFile> replicaKeys = generateKeys(Role.REPLICA, replicaCount);
    List<KeyFile> mixerKeys = generateKeys(Role.MIXER, mixerCount);
    List<KeyFile> registrarKeys = generateKeys(Role.REGISTRAR, REGISTRAR_COUNT);
    ElectionDraft draft =
        ElectionDraft.create(
            title,
            questions,
            rollSize,
            rules,
            new ElectionDraft.Participants(
                listIdentities(replicaKeys),
                listIdentities(mixerKeys),
                listIdentities(registrarKeys)));
    List<Registrar> registrars =
        registrarKeys.stream().map(key -> new Registrar(draft, key, NO_ASSIGNMENT)).toList();
    List<RollPart> parts = registrars.stream().map(Registrar::createRollPart).toList();
    List<SignedRoll> signedRolls =
        registrars.stream().map(registrar -> registrar.signRoll(parts)).toList();
    Roll roll = signedRolls.getFirst().roll();
    Manifest manifest =
        draft.buildManifest(roll, signedRolls.stream().map(SignedRoll::signature).toList());
    return new RehearsalElection(manifest, roll, replicaKeys, mixerKeys, registrars);
  }

  public KeyFile getKey(TrusteeId trustee) {
    return (trustee.isMixer() ? mixerKeys : replicaKeys).get(trustee.index());
  }

  /** Returns the codes that the voter at {@code rollIndex} received, one from each registrar. */
  public List<VoterCode> deriveCodes(int rollIndex) {
    return getCredentials().deriveCodes(rollIndex);
  }

  public VoterCredentials getCredentials() {
    return new VoterCredentials(manifest, registrars);
  }

  public static ElectionDraft.Rules createRules(
      boolean revotingAllowed,
      long revoteIntervalMs,
      Timeouts timeouts,
      CascadeSettings cascade,
      @Nullable ShuffleSettings shuffle) {
    OffsetDateTime openingTime =
        OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS).plus(SCHEDULE_OFFSET);
    return new ElectionDraft.Rules(
        openingTime,
        openingTime.plus(SCHEDULE_OFFSET),
        revotingAllowed,
        revoteIntervalMs,
        ManifestBuilder.DEFAULT_MINIMUM_BALLOT_COUNT,
        /* rehearsal= */ true,
        timeouts,
        RuleSettings.createForRehearsal(openingTime)
            .withSuspensionWindowMs(SUSPENSION_WINDOW_MS)
            .withCascade(cascade)
            .withShuffle(shuffle));
  }

  private static List<KeyFile> generateKeys(Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> KeyFile.generate(role, role + " " + index))
        .toList();
  }

  private static List<Identity> listIdentities(List<KeyFile> keys) {
    return keys.stream().map(KeyFile::getIdentity).toList();
  }
}
