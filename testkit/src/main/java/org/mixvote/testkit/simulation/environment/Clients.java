package org.mixvote.testkit.simulation.environment;

import java.util.HashSet;
import java.util.Set;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.testkit.simulation.SimulationContext;

/** Submits each entry to random replicas until an honest one gives a final result. */
public final class Clients {
  private final SimulationContext context;
  private final Set<Entry> startedEntries = new HashSet<>();
  private final Set<Entry> resolvedEntries = new HashSet<>();

  public Clients(SimulationContext context) {
    this.context = context;
  }

  /** Schedules the ballots; a third of them arrive within a second of the closing time. */
  public void scheduleBallots() {
    EventScheduler scheduler = context.scheduler();
    long closingMillis = context.plan().closingMillis();
    for (SimulatedElection.PreparedBallot ballot : context.election().getBallots()) {
      long latestMillis = ballot.replacedHash().isEmpty() ? closingMillis / 2 : closingMillis;
      long delayMillis =
          scheduler.drawBoolean(33)
              ? closingMillis + scheduler.drawMillis(-1000, 1000)
              : scheduler.drawMillis(0, latestMillis);
      scheduler.scheduleEvent(delayMillis, () -> submitEntry(ballot.entry()));
    }
  }

  /** Schedules roll changes among the first ballots, and court orders around the count. */
  public void scheduleOrders() {
    EventScheduler scheduler = context.scheduler();
    long closingMillis = context.plan().closingMillis();
    for (Entry change : context.election().getRollChanges()) {
      scheduler.scheduleEvent(
          scheduler.drawMillis(0, closingMillis / 2), () -> submitEntry(change));
    }
    for (Entry order : context.election().getCourtOrders()) {
      scheduler.scheduleEvent(
          scheduler.drawMillis(closingMillis / 2, closingMillis + 40_000),
          () -> submitEntry(order));
    }
  }

  /** Does nothing if {@code entry} has been submitted before. */
  void submitEntry(Entry entry) {
    if (startedEntries.add(entry)) {
      scheduleAttempt(entry, context.scheduler().drawMillis(1, 50));
    }
  }

  private void scheduleAttempt(Entry entry, long delayMillis) {
    context.scheduler().scheduleEvent(delayMillis, () -> attemptSubmission(entry));
  }

  private void attemptSubmission(Entry entry) {
    if (!resolvedEntries.contains(entry)) {
      SimulatedReplica replica = context.scheduler().drawElement(context.network().getReplicas());
      replica.submitEntry(entry, result -> recordResult(entry, result));
      scheduleAttempt(entry, context.scheduler().drawMillis(200, 1500));
    }
  }

  private void recordResult(Entry entry, SubmissionResult result) {
    if (result instanceof SubmissionResult.Logged
        || (result instanceof SubmissionResult.Rejected rejected
            && rejected.rejection().isPermanent())) {
      resolvedEntries.add(entry);
    }
  }
}
