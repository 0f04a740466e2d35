package org.mixvote.administration.draft;

import org.jspecify.annotations.Nullable;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.RuleSettings;

/**
 * The smallest number of parties that can do each kind of harm, or null if the rules allow none.
 */
public record Coalitions(
    int mixersToUnmask,
    int mixersToDecrypt,
    int replicasToDecrypt,
    int mixersToBlockOpening,
    int mixersToBlockTally,
    int mixersToBlockTallyAtCeremonyFloor,
    int replicasToHalt,
    int replicasToPostpone,
    @Nullable Integer replicasToCancel,
    int registrarsToImpersonate) {
  public static Coalitions of(ElectionDraft draft) {
    ElectionDraft.Participants participants = draft.participants();
    RuleSettings settings = draft.rules().settings();
    boolean hasVerifiableShares = settings != null && settings.verifiableShares() != null;
    Committee mixers = Committee.ofMixers(participants.mixers().size());
    Committee replicas = Committee.ofReplicas(participants.replicas().size());
    int quorumSize = replicas.ceremonyFloor();
    return new Coalitions(
        mixers.size(),
        mixers.threshold(),
        replicas.threshold(),
        mixers.size() - mixers.ceremonyFloor() + 1,
        mixers.size() - mixers.threshold() + 1,
        (hasVerifiableShares ? mixers.size() : mixers.ceremonyFloor()) - mixers.threshold() + 1,
        replicas.size() - quorumSize + 1,
        quorumSize,
        settings != null && settings.shuffle() != null ? quorumSize : null,
        participants.registrars().size());
  }

  String formatText() {
    return """
        Who can block or unmask
          Link a ballot to its choice:   all %s mixers together, or %s mixers with %s replicas
          Keep polls from opening:       any %s of the mixers
          Block the tally:               any %s of the mixers%s
          Halt or fork the board:        any %s of the replicas; a fork can also endanger secrecy
          Postpone the close:            any %s of the replicas%s
          Vote in a voter's name:        all %s registrars together, or whoever has all of the voter's letters
          Withhold a voter's credential: any one registrar
          Read or change one choice:     that voter's device, or the host of an unchecked voting page
          Falsify the count:             nobody, without failing the audit
        """
        .formatted(
            mixersToUnmask,
            mixersToDecrypt,
            replicasToDecrypt,
            mixersToBlockOpening,
            mixersToBlockTally,
            mixersToBlockTallyAtCeremonyFloor < mixersToBlockTally
                ? "; as few as %s if some miss the key ceremony"
                    .formatted(mixersToBlockTallyAtCeremonyFloor)
                : "",
            replicasToHalt,
            replicasToPostpone,
            replicasToCancel == null ? "" : "; they can also cancel the election, publicly",
            registrarsToImpersonate);
  }
}
