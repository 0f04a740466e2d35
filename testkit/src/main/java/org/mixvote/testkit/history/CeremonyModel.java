package org.mixvote.testkit.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Trustee;

/** The steps of one committee's key ceremony, which determine the deals that make up its key. */
final class CeremonyModel {
  private enum Step {
    DEALING,
    CONFIRMING,
    CONFIRMED
  }

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  final Map<Trustee, List<ECPoint>> dealCommitments = new HashMap<>();

  private final Archive archive;
  private final ScheduleModel schedule;
  private final Violations violations;
  private final int memberCount;
  private final int floor;
  private final Set<Trustee> confirmers = new HashSet<>();
  private final Set<Trustee> removedDealers = new HashSet<>();
  private final Map<Trustee, Set<Trustee>> provenRecipients = new HashMap<>();
  private final String role;
  private Step step = Step.DEALING;
  private int dealCount;
  private long deadlineUptimeMs = NO_DEADLINE;

  CeremonyModel(Archive archive, String role, ScheduleModel schedule, Violations violations) {
    this.archive = archive;
    this.role = role;
    this.schedule = schedule;
    this.violations = violations;
    memberCount = archive.listTrustees(role).size();
    floor = archive.manifest.required(role + "_committee").required("ceremony_floor").asInt();
  }

  boolean isConfirmed() {
    return step == Step.CONFIRMED;
  }

  void applyTick() {
    if (hasTimedOut()) {
      endStep();
    }
  }

  void applyDeal(Entry deal) {
    if (!violations.require(!isConfirmed(), Check.DEAL_AFTER_CONFIRMATION, deal)) {
      return;
    }
    Fields body = deal.openBody();
    dealCommitments.put(deal.getAuthor(), body.readPoints(body.readInteger(4)));
    dealCount++;
    if (step == Step.CONFIRMING) {
      startStep(Step.CONFIRMING);
    } else {
      updateStep(dealCommitments.size(), dealCount == memberCount);
    }
  }

  void applyComplaint(Entry complaint) {
    if (isConfirmed() && archive.rules.isConfirmedKeyFinal()) {
      return;
    }
    Trustee dealer = new Trustee(role, complaint.openBody().readInteger(2));
    dealCommitments.remove(dealer);
    removedDealers.add(dealer);
    if (dealCommitments.size() < floor) {
      startStep(Step.DEALING);
    } else if (step != Step.DEALING) {
      startStep(Step.CONFIRMING);
    }
  }

  void applyConfirmation(Entry confirmation) {
    confirmers.add(confirmation.getAuthor());
    updateConfirming();
  }

  void applyVerifiableShare(Entry share) {
    Fields body = share.openBody();
    Trustee recipient = new Trustee(role, body.readInteger(2));
    List<ECPoint> commitments = dealCommitments.get(share.getAuthor());
    Set<Trustee> recipients =
        provenRecipients.computeIfAbsent(share.getAuthor(), _ -> new HashSet<>());
    violations.require(
        requiresVerifiableShares()
            && !isConfirmed()
            && !recipients.contains(recipient)
            && commitments != null
            && body.readPoint().equals(Group.evaluateCommitments(commitments, recipient.index())),
        Check.VERIFIABLE_SHARE_INVALID,
        share);
    recipients.add(recipient);
    if (step == Step.CONFIRMING) {
      updateConfirming();
    }
  }

  private boolean requiresVerifiableShares() {
    return role.equals(Trustee.MIXER) && archive.rules.requiresVerifiableShares();
  }

  private void updateConfirming() {
    updateStep(
        confirmers.size(), confirmers.containsAll(dealCommitments.keySet()) || hasTimedOut());
  }

  private boolean hasTimedOut() {
    return schedule.uptimeMs >= deadlineUptimeMs
        && schedule.boardTimeMs >= archive.rules.keyDeadlineMs();
  }

  private boolean isDealProven(Trustee dealer) {
    Set<Trustee> recipients = provenRecipients.getOrDefault(dealer, Set.of());
    return archive.listTrustees(role).stream()
        .allMatch(
            member ->
                confirmers.contains(member)
                    || removedDealers.contains(member)
                    || recipients.contains(member));
  }

  private void updateStep(int participantCount, boolean isComplete) {
    if (participantCount < floor) {
      return;
    }
    deadlineUptimeMs =
        Math.min(deadlineUptimeMs, schedule.uptimeMs + archive.getTimeout("ceremony_timeout_ms"));
    if (isComplete) {
      endStep();
    }
  }

  private void endStep() {
    if (step == Step.CONFIRMING && requiresVerifiableShares()) {
      List<Trustee> provenDealers =
          dealCommitments.keySet().stream().filter(this::isDealProven).toList();
      if (provenDealers.size() < floor) {
        return;
      }
      dealCommitments.keySet().retainAll(provenDealers);
    }
    startStep(step == Step.DEALING ? Step.CONFIRMING : Step.CONFIRMED);
  }

  private void startStep(Step nextStep) {
    step = nextStep;
    confirmers.clear();
    deadlineUptimeMs = NO_DEADLINE;
  }
}
