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
  private Step step = Step.DEALING;
  private int dealCount;
  private long deadlineUptimeMs = NO_DEADLINE;

  CeremonyModel(Archive archive, String role, ScheduleModel schedule, Violations violations) {
    this.archive = archive;
    this.schedule = schedule;
    this.violations = violations;
    memberCount = archive.listTrustees(role).size();
    floor = archive.manifest.required(role + "_committee").required("ceremony_floor").asInt();
  }

  boolean isConfirmed() {
    return step == Step.CONFIRMED;
  }

  void applyTick() {
    if (schedule.uptimeMs >= deadlineUptimeMs
        && schedule.boardTimeMs >= archive.rules.keyDeadlineMs()) {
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
    dealCommitments.remove(
        new Trustee(complaint.getAuthor().role(), complaint.openBody().readInteger(2)));
    if (dealCommitments.size() < floor) {
      startStep(Step.DEALING);
    } else if (step != Step.DEALING) {
      startStep(Step.CONFIRMING);
    }
  }

  void applyConfirmation(Entry confirmation) {
    confirmers.add(confirmation.getAuthor());
    updateStep(confirmers.size(), confirmers.containsAll(dealCommitments.keySet()));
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
    startStep(step == Step.DEALING ? Step.CONFIRMING : Step.CONFIRMED);
  }

  private void startStep(Step nextStep) {
    step = nextStep;
    confirmers.clear();
    deadlineUptimeMs = NO_DEADLINE;
  }
}
