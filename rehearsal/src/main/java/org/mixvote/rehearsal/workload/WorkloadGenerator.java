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

  private final SplittableRandom random;
  private final int[] arrivalOrder;
  private final byte[] firstAnswers;
  private final byte[] latestAnswers;
  private final double meanIntervalMs;
  private final Workload.Builder builder = new Workload.Builder(QUESTIONS.size());
  private double timeMs;

  private WorkloadGenerator(int voterCount, int rowsPerSecond, long seed) {
    random = new SplittableRandom(seed);
    meanIntervalMs = 1000.0 / rowsPerSecond;
    firstAnswers = new byte[voterCount * QUESTIONS.size()];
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
    return new WorkloadGenerator(voterCount, rowsPerSecond, seed).generateRows();
  }

  /** Returns 0 for blank, or a choice index plus 1. */
  public static int chooseAnswer(RandomGenerator random, int choiceCount) {
    // The exponent favours earlier choices, so that swapped totals cannot go unnoticed.
    int choiceIndex = (int) (choiceCount * Math.pow(random.nextDouble(), 1.2));
    return random.nextDouble() < BLANK_PROBABILITY ? 0 : choiceIndex + 1;
  }

  private Workload generateRows() {
    int voterCount = arrivalOrder.length;
    for (int arrivedCount = 1; arrivedCount <= voterCount; arrivedCount++) {
      int voter = arrivalOrder[arrivedCount - 1];
      addCast(voter);
      int offset = voter * QUESTIONS.size();
      System.arraycopy(latestAnswers, offset, firstAnswers, offset, QUESTIONS.size());
      if (random.nextDouble() < REVOTE_PROBABILITY) {
        addCast(chooseSkewedVoter(arrivedCount));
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
    for (int index = 0; index < Math.ceilDiv(voterCount, VOTERS_PER_LATE_CAST); index++) {
      addCast(random.nextInt(voterCount));
    }
    return builder.build(new WorkloadElection(voterCount, true, closeTimeMs, false, 0, QUESTIONS));
  }

  /** Chooses by a power law: the earliest hundredth of the voters gets a tenth of the choices. */
  private int chooseSkewedVoter(int arrivedCount) {
    return arrivalOrder[(int) (arrivedCount * Math.pow(random.nextDouble(), 2))];
  }

  private void addCast(int voter) {
    for (int questionIndex = 0; questionIndex < QUESTIONS.size(); questionIndex++) {
      int choiceCount = QUESTIONS.get(questionIndex).choices().size();
      latestAnswers[voter * QUESTIONS.size() + questionIndex] =
          (byte) chooseAnswer(random, choiceCount);
    }
    addRow(voter, Action.CAST, latestAnswers);
  }

  private void addRow(int voter, Action action, byte[] answersByVoter) {
    timeMs += meanIntervalMs * random.nextExponential();
    int offset = voter * QUESTIONS.size();
    byte[] answers = Arrays.copyOfRange(answersByVoter, offset, offset + QUESTIONS.size());
    builder.addRow((int) timeMs, voter, action, answers);
  }
}
