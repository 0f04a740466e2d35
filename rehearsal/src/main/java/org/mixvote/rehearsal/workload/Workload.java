package org.mixvote.rehearsal.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;

/** One election day: the election and the voters' actions, as packed columns in file order. */
public final class Workload {
  /** Exceeds the largest roll; the answers to 30 questions still fit one array. */
  public static final int MAXIMUM_ROW_COUNT = 70_000_000;

  static final String ELECTION_FILE_NAME = "election.json";
  static final String VOTES_FILE_NAME = "votes.csv";
  static final List<String> FIXED_COLUMN_NAMES = List.of("time_ms", "voter", "action");

  private final WorkloadElection election;
  private final int[] timesMs;
  private final int[] voters;
  private final Action[] actions;
  private final byte[] answers;

  private Workload(
      WorkloadElection election, int[] timesMs, int[] voters, Action[] actions, byte[] answers) {
    this.election = election;
    this.timesMs = timesMs;
    this.voters = voters;
    this.actions = actions;
    this.answers = answers;
  }

  /** Returns the same rows in {@code newElection}, which must have the same questions. */
  public Workload withElection(WorkloadElection newElection) {
    return new Workload(newElection, timesMs, voters, actions, answers);
  }

  /** Hashes each row's voter, action and answers, which determine its entry's content. */
  @SuppressWarnings("EnumOrdinal")
  public Hash computeRowHash() {
    ByteBuffer columns = ByteBuffer.allocate(voters.length * (Integer.BYTES + 1));
    for (int rowIndex = 0; rowIndex < voters.length; rowIndex++) {
      columns.putInt(voters[rowIndex]).put((byte) actions[rowIndex].ordinal());
    }
    return Hash.compute(columns.array(), answers);
  }

  public WorkloadElection getElection() {
    return election;
  }

  public int getRowCount() {
    return timesMs.length;
  }

  public int getTimeMs(int rowIndex) {
    return timesMs[rowIndex];
  }

  /** Returns the roll index of the row's voter. */
  public int getVoter(int rowIndex) {
    return voters[rowIndex];
  }

  public Action getAction(int rowIndex) {
    return actions[rowIndex];
  }

  /** Returns one answer for each question: 0 for blank, otherwise the choice's index plus 1. */
  public List<Integer> getAnswers(int rowIndex) {
    int questionCount = election.questions().size();
    return IntStream.range(rowIndex * questionCount, (rowIndex + 1) * questionCount)
        .mapToObj(offset -> Byte.toUnsignedInt(answers[offset]))
        .toList();
  }

  /** Collects rows that the reader or the generator has validated. */
  static final class Builder {
    private final int questionCount;
    private final BitSet votersWithCast = new BitSet();
    private int[] timesMs = {};
    private int[] voters = {};
    private Action[] actions = {};
    private byte[] answers = {};
    private int rowCount;

    Builder(int questionCount) {
      this.questionCount = questionCount;
    }

    int getRowCount() {
      return rowCount;
    }

    boolean hasCast(int voter) {
      return votersWithCast.get(voter);
    }

    void addRow(int timeMs, int voter, Action action, byte[] rowAnswers) {
      if (rowCount == timesMs.length) {
        resizeColumns(Math.clamp(2L * rowCount, 1024, MAXIMUM_ROW_COUNT));
      }
      timesMs[rowCount] = timeMs;
      voters[rowCount] = voter;
      actions[rowCount] = action;
      System.arraycopy(rowAnswers, 0, answers, rowCount * rowAnswers.length, rowAnswers.length);
      if (action == Action.CAST) {
        votersWithCast.set(voter);
      }
      rowCount++;
    }

    Workload build(WorkloadElection election) {
      resizeColumns(rowCount);
      return new Workload(election, timesMs, voters, actions, answers);
    }

    private void resizeColumns(int capacity) {
      timesMs = Arrays.copyOf(timesMs, capacity);
      voters = Arrays.copyOf(voters, capacity);
      actions = Arrays.copyOf(actions, capacity);
      answers = Arrays.copyOf(answers, capacity * questionCount);
    }
  }
}
