package org.mixvote.audit.facts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.state.time.Cancellation;

/**
 * What a valid log says about the conduct of an election, as docs/specification/report.md defines
 * it. Entries after the outcome change nothing here. Times are epoch milliseconds.
 *
 * @param outcomeLogSize the number of entries up to and including the one that fixed the outcome
 * @param outcomeLogRoot the Merkle root of those entries, in hexadecimal
 * @param revocations absent if the manifest's rules allow none
 */
public record ElectionFacts(
    boolean rehearsal,
    LocalizedText title,
    List<Question> questions,
    long outcomeLogSize,
    String outcomeLogRoot,
    RollKeys roll,
    PollingTimes schedule,
    Availability availability,
    Reissues reissues,
    @Nullable Revocations revocations,
    @Nullable Cancellation cancellation,
    List<LateComplaint> lateComplaints) {
  /** The limit of each list that only samples a count. */
  static final int MAXIMUM_SAMPLE_SIZE = 20;

  /**
   * The keys of the roll, before any reissue.
   *
   * @param repeatedKeyCount the number of roll indexes whose key is also at another index
   * @param firstRepeatedIndexes the lowest 20 of them
   */
  public record RollKeys(int size, int repeatedKeyCount, List<Integer> firstRepeatedIndexes) {}

  /**
   * The manifest's times, their changes, and the actual times.
   *
   * @param openedTimeMs absent if polls never opened
   */
  public record PollingTimes(
      long openingTimeMs,
      long closingTimeMs,
      List<ScheduleChange> changes,
      List<Suspension> suspensions,
      @Nullable Long openedTimeMs,
      long closedTimeMs,
      List<EmbargoExtension> embargoExtensions) {}

  /**
   * An entry, logged at {@code timeMs}, that delayed the decryption.
   *
   * @param imposed true if the election had no embargo before it, and otherwise absent
   */
  public record EmbargoExtension(
      long logIndex, long timeMs, long embargoTimeMs, @Nullable Boolean imposed) {}

  /** A Reschedule entry, logged at {@code timeMs}, with the times that it set. */
  public record ScheduleChange(
      long logIndex, long timeMs, long openingTimeMs, long closingTimeMs) {}

  /**
   * A suspension of the polls.
   *
   * @param endedBy {@code reschedule}, {@code close_confirmation}, {@code cancellation} or {@code
   *     timeout}
   */
  public record Suspension(long startTimeMs, long endTimeMs, String endedBy) {}

  /**
   * Whether voters could vote.
   *
   * @param scheduledDurationMs the length of the polling period after the last schedule change
   * @param uptimeMs the board's uptime while polls were open
   * @param maximumTickGapMs the longest gap between ticks that is not an outage
   * @param longestOutages the 20 longest, in descending order of duration
   */
  public record Availability(
      long scheduledDurationMs,
      long uptimeMs,
      long maximumTickGapMs,
      long outageCount,
      long outageDurationMs,
      List<Outage> longestOutages) {}

  /** The part of a gap between ticks that lies in the polling period, as then scheduled. */
  public record Outage(long startTimeMs, long durationMs) {}

  /**
   * The credentials that the registrars replaced, and their use.
   *
   * @param afterBallotCount the reissues of a credential that already had a ballot
   * @param ballotCount the logged ballots that a reissued key signed
   * @param currentBallotCount those of them that no later ballot replaced
   * @param replacedBallotCount the ballots that were replaced with a later key than their own
   * @param hours the reissues of each UTC hour that has any, in order
   */
  public record Reissues(
      int count,
      int credentialCount,
      int afterBallotCount,
      long ballotCount,
      int currentBallotCount,
      int replacedBallotCount,
      List<ReissueHour> hours) {}

  /** The revoked roll indexes by reason, and the number of the other indexes. */
  public record Revocations(int paperCount, int ineligibleCount, int eligibleVoterCount) {}

  /** The reissues of one UTC hour. */
  public record ReissueHour(long firstTimeMs, long lastTimeMs, int count) {}

  /** A proof of an invalid share that was logged after its committee's key was final. */
  public record LateComplaint(long logIndex, long timeMs, String complainer, String dealer) {}
}
