package org.mixvote.rehearsal.workload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.mixvote.rehearsal.workload.WorkloadElection.WorkloadQuestion;

/**
 * Generates an election day. Every voter casts a ballot, in random order and with exponential
 * inter-arrival times. Revotes, retries and replays are mixed in, concentrated on a few voters, and
 * some casts arrive after the close.
 */
public final class WorkloadGenerator {
  private static final List<WorkloadQuestion> QUESTIONS =
      List.of(
          new WorkloadQuestion("bridge", List.of("yes", "no")),
          new WorkloadQuestion("library", List.of("yes", "no")),
          new WorkloadQuestion("transit", List.of("tram", "bus", "neither")));
  private static final double REVOTE_PROBABILITY = 0.05;
  private static final double RETRY_PROBABILITY = 0.03;
  private static final double REPLAY_PROBABILITY = 0.01;
  private static final double BLANK_PROBABILITY = 0.03;
  private static final int VOTERS_PER_LATE_CAST = 1000;

  /** After one first cast: a revote, a retry and a replay. */
  private static final int MAXIMUM_EXTRA_ROW_COUNT = 3;

  private final WorkloadElection election;
  private final List<WorkloadQuestion> questions;
  private final SplittableRandom random;
  private final int[] arrivalOrder;
  private final int[] latestCastTimesMs;
  private final byte[] firstAnswers;
  private final byte[] latestAnswers;
  private final double meanIntervalMs;
  private final Workload.Builder builder;
  private double timeMs;

  private WorkloadGenerator(WorkloadElection election, int rowsPerSecond, long seed) {
    this.election = election;
    questions = election.questions();
    builder = new Workload.Builder(questions.size());
    int voterCount = election.rollSize();
    random = new SplittableRandom(seed);
    meanIntervalMs = 1000.0 / rowsPerSecond;
    latestCastTimesMs = new int[voterCount];
    firstAnswers = new byte[voterCount * questions.size()];
    latestAnswers = new byte[firstAnswers.length];
    arrivalOrder = new int[voterCount];
    for (int voter = 0; voter < voterCount; voter++) {
      int index = random.nextInt(voter + 1);
      arrivalOrder[voter] = arrivalOrder[index];
      arrivalOrder[index] = voter;
    }
  }

  /** Returns the workload that {@code seed} determines. */
  public static Workload generateWorkload(int voterCount, int rowsPerSecond, long seed) {
    return generateWorkload(
        new WorkloadElection(voterCount, true, 0, false, 0, QUESTIONS), rowsPerSecond, seed);
  }

  /**
   * Returns a workload for {@code election}, whose close time becomes that of the last timely row.
   * With a scheduled close, it has no late casts.
   */
  public static Workload generateWorkload(WorkloadElection election, int rowsPerSecond, long seed) {
    return new WorkloadGenerator(election, rowsPerSecond, seed).generateRows();
  }

  /** Returns 0 for blank, or a choice index plus 1. */
  public static int chooseAnswer(RandomGenerator random, int choiceCount) {
    // The exponent favours earlier choices, so that swapped totals cannot go unnoticed.
    int choiceIndex = (int) (choiceCount * Math.pow(random.nextDouble(), 1.2));
    return random.nextDouble() < BLANK_PROBABILITY ? 0 : choiceIndex + 1;
  }

  private Workload generateRows() {
    int voterCount = arrivalOrder.length;
    int lateCastCount =
        election.scheduledClose() ? 0 : Math.ceilDiv(voterCount, VOTERS_PER_LATE_CAST);
    for (int arrivedCount = 1; arrivedCount <= voterCount; arrivedCount++) {
      int voter = arrivalOrder[arrivedCount - 1];
      addCast(voter);
      int offset = voter * questions.size();
      System.arraycopy(latestAnswers, offset, firstAnswers, offset, questions.size());
      // Above about 64,000,000 voters, further rows would displace the remaining first casts.
      int requiredRowCount = builder.getRowCount() + voterCount - arrivedCount + lateCastCount;
      if (requiredRowCount + MAXIMUM_EXTRA_ROW_COUNT > Workload.MAXIMUM_ROW_COUNT) {
        continue;
      }
      if (random.nextDouble() < REVOTE_PROBABILITY) {
        addRevote(chooseSkewedVoter(arrivedCount));
      }
      if (random.nextDouble() < RETRY_PROBABILITY) {
        addRow(voter, Action.RETRY, latestAnswers);
      }
      if (random.nextDouble() < REPLAY_PROBABILITY) {
        addRow(chooseSkewedVoter(arrivedCount), Action.REPLAY, firstAnswers);
      }
    }
    int closeTimeMs = Math.toIntExact((long) timeMs + 1);
    timeMs = closeTimeMs;
    for (int index = 0; index < lateCastCount; index++) {
      addCast(random.nextInt(voterCount));
    }
    return builder.build(
        new WorkloadElection(
            voterCount,
            election.revotingAllowed(),
            closeTimeMs,
            election.scheduledClose(),
            election.revoteIntervalMs(),
            questions));
  }

  /** Chooses by a power law: the earliest hundredth of the voters gets a tenth of the choices. */
  private int chooseSkewedVoter(int arrivedCount) {
    return arrivalOrder[(int) (arrivedCount * Math.pow(random.nextDouble(), 2))];
  }

  /** Omits a revote that the board could delay, whose latency would be the revote interval. */
  private void addRevote(int voter) {
    if (timeMs - latestCastTimesMs[voter] >= 2 * election.revoteIntervalMs()) {
      addCast(voter);
    }
  }

  private void addCast(int voter) {
    for (int questionIndex = 0; questionIndex < questions.size(); questionIndex++) {
      int choiceCount = questions.get(questionIndex).choices().size();
      latestAnswers[voter * questions.size() + questionIndex] =
          (byte) chooseAnswer(random, choiceCount);
    }
    addRow(voter, Action.CAST, latestAnswers);
    latestCastTimesMs[voter] = (int) timeMs;
  }

  private void addRow(int voter, Action action, byte[] answersByVoter) {
    timeMs += meanIntervalMs * random.nextExponential();
    int offset = voter * questions.size();
    byte[] answers = Arrays.copyOfRange(answersByVoter, offset, offset + questions.size());
    builder.addRow((int) timeMs, voter, action, answers);
  }
}
