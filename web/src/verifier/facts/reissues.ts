const HOUR_MS = 3_600_000;

/** Counts reissues and the ballots that follow them. A key's generation is its number of reissues. */
export class ReissueCounter {
  private readonly keyGenerations = new Map<number, number>();
  private readonly ballotGenerations = new Map<number, number>();
  private readonly hours: { first_time_ms: number; last_time_ms: number; count: number }[] = [];
  private afterBallotCount = 0;
  private ballotCount = 0;
  private replacedBallotCount = 0;

  recordReissue(rollIndex: number, time: number): void {
    this.keyGenerations.set(rollIndex, (this.keyGenerations.get(rollIndex) ?? 0) + 1);
    if (this.ballotGenerations.has(rollIndex)) this.afterBallotCount++;
    const hour = this.hours.at(-1);
    if (hour && Math.floor(hour.first_time_ms / HOUR_MS) === Math.floor(time / HOUR_MS)) {
      hour.last_time_ms = time;
      hour.count++;
    } else {
      this.hours.push({ first_time_ms: time, last_time_ms: time, count: 1 });
    }
  }

  recordBallot(rollIndex: number): void {
    const generation = this.keyGenerations.get(rollIndex) ?? 0;
    if (generation > 0) this.ballotCount++;
    if ((this.ballotGenerations.get(rollIndex) ?? generation) < generation) {
      this.replacedBallotCount++;
    }
    this.ballotGenerations.set(rollIndex, generation);
  }

  buildFacts() {
    return {
      count: this.hours.reduce((sum, hour) => sum + hour.count, 0),
      credential_count: this.keyGenerations.size,
      after_ballot_count: this.afterBallotCount,
      ballot_count: this.ballotCount,
      current_ballot_count: [...this.ballotGenerations.values()].filter(Boolean).length,
      replaced_ballot_count: this.replacedBallotCount,
      hours: this.hours,
    };
  }
}
