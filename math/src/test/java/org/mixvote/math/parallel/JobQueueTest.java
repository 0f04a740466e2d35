package org.mixvote.math.parallel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.math.parallel.JobQueue.IDLE_DELAY_NANOS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobQueueTest {
  private final JobQueue queue = new JobQueue(0);
  private final List<String> taskNames = new ArrayList<>();

  @Test
  void workersTakeTasksByPriorityAndThenByAge() {
    addJob("idle", Priority.IDLE);
    addJob("background", Priority.BACKGROUND);
    addJob("older", Priority.FOREGROUND);
    addJob("newer", Priority.FOREGROUND);

    for (Job job = queue.findJob(); job != null; job = queue.findJob()) {
      job.runNextTask();
    }

    assertThat(String.join(" ", taskNames))
        .isEqualTo("older older newer newer background background idle idle");
  }

  @Test
  void idleJobWaitsUntilTheOthersHaveEndedForTheIdleDelay() {
    Job idle = addJob("idle", Priority.IDLE);
    assertThat(queue.computeDelayNanos(idle, 0, 0)).isZero();

    Job background = addJob("background", Priority.BACKGROUND);
    queue.removeJob(background);
    assertThat(queue.computeDelayNanos(idle, 0, 10 * IDLE_DELAY_NANOS)).isPositive();

    queue.recordCompletion(background, 10 * IDLE_DELAY_NANOS);
    assertThat(queue.computeDelayNanos(idle, 0, 11 * IDLE_DELAY_NANOS - 1)).isPositive();
    assertThat(queue.computeDelayNanos(idle, 0, 11 * IDLE_DELAY_NANOS)).isZero();
  }

  @Test
  void workerStaysAvailableForTheNextLoopOfAForegroundComputation() {
    Job background = addJob("background", Priority.BACKGROUND);
    Job foreground = addJob("foreground", Priority.FOREGROUND);

    assertThat(queue.computeDelayNanos(background, 100, 70)).isEqualTo(30);
    assertThat(queue.computeDelayNanos(foreground, 100, 70)).isZero();
    assertThat(queue.computeDelayNanos(background, 100, 100)).isZero();
  }

  private Job addJob(String name, Priority priority) {
    Job job = new Job(2, _ -> taskNames.add(name), priority, null);
    queue.addJob(job);
    return job;
  }
}
