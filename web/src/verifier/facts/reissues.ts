const HOUR_MS = 3_600_000;
const NO_BALLOT = -1;

/** Counts reissues and the ballots that follow them. A key's generation is its number of reissues. */
export class ReissueCounter {
  /** Both by roll index. */
  private readonly keyGenerations: Uint8Array;
  private readonly ballotGenerations: Int8Array;
  private readonly hours: { first_time_ms: number; last_time_ms: number; count: number }[] = [];
  private afterBallotCount = 0;
  private ballotCount = 0;
  private replacedBallotCount = 0;

  constructor(rollSize: number) {
    this.keyGenerations = new Uint8Array(rollSize);
    this.ballotGenerations = new Int8Array(rollSize).fill(NO_BALLOT);
  }

  recordReissue(rollIndex: number, time: number): void {
    this.keyGenerations[rollIndex]!++;
    if (this.ballotGenerations[rollIndex] !== NO_BALLOT) this.afterBallotCount++;
    const hour = this.hours.at(-1);
    if (hour && Math.floor(hour.first_time_ms / HOUR_MS) === Math.floor(time / HOUR_MS)) {
      hour.last_time_ms = time;
      hour.count++;
    } else {
      this.hours.push({ first_time_ms: time, last_time_ms: time, count: 1 });
    }
  }

  recordBallot(rollIndex: number): void {
    const generation = this.keyGenerations[rollIndex]!;
    const replacedGeneration = this.ballotGenerations[rollIndex]!;
    if (generation > 0) this.ballotCount++;
    if (replacedGeneration !== NO_BALLOT && replacedGeneration < generation)
      this.replacedBallotCount++;
    this.ballotGenerations[rollIndex] = generation;
  }

  buildFacts() {
    return {
      count: this.hours.reduce((sum, hour) => sum + hour.count, 0),
      credential_count: this.keyGenerations.filter((generation) => generation > 0).length,
      after_ballot_count: this.afterBallotCount,
      ballot_count: this.ballotCount,
      current_ballot_count: this.ballotGenerations.filter((generation) => generation > 0).length,
      replaced_ballot_count: this.replacedBallotCount,
      hours: this.hours,
    };
  }
}
