package org.mixvote.administration.proposal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.mixvote.client.status.ElectionStatus;

/** The schedules in the replicas' unsigned status documents. */
public final class ScheduleReports {
  private final int requiredCount;
  private final Predicate<ElectionStatus> isCurrent;
  private final List<ElectionStatus> statuses = new ArrayList<>();

  /** Only statuses that satisfy {@code isCurrent} count towards {@code requiredCount}. */
  ScheduleReports(int requiredCount, Predicate<ElectionStatus> isCurrent) {
    this.requiredCount = requiredCount;
    this.isCurrent = isCurrent;
  }

  void addStatus(ElectionStatus status) {
    statuses.add(status);
  }

  /** Returns the schedule that the required number of distinct, current replicas report. */
  public Optional<CurrentSchedule> findAgreedSchedule() {
    return findCommonestSchedule().filter(schedule -> countReplicas(schedule) >= requiredCount);
  }

  /** Returns the agreed number of postponements, or else the highest that any replica reports. */
  public int getRescheduleCount() {
    return findAgreedSchedule()
        .map(CurrentSchedule::rescheduleCount)
        .orElseGet(
            () -> statuses.stream().mapToInt(ElectionStatus::rescheduleCount).max().orElse(0));
  }

  /** Prefers the latest among equally common schedules. */
  Optional<CurrentSchedule> findCommonestSchedule() {
    return statuses.stream()
        .map(CurrentSchedule::from)
        .max(
            Comparator.comparingLong(this::countReplicas)
                .thenComparingInt(CurrentSchedule::rescheduleCount)
                .thenComparingLong(schedule -> schedule.embargoTimeMs().orElse(0)));
  }

  /** Tells whether enough replicas have answered that they can agree once they are current. */
  boolean hasEnoughReplicas() {
    return countMatchingReplicas(_ -> true) >= requiredCount;
  }

  private long countReplicas(CurrentSchedule schedule) {
    return countMatchingReplicas(
        isCurrent.and(status -> CurrentSchedule.from(status).equals(schedule)));
  }

  private long countMatchingReplicas(Predicate<ElectionStatus> condition) {
    return statuses.stream()
        .filter(condition)
        .map(status -> status.replica().index())
        .distinct()
        .count();
  }
}
