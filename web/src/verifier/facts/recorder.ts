/** The facts of docs/specification/report.md, from the entries up to the outcome. */
import { ByteReader, hex } from "../../protocol/encoding";
import type { TiledLog } from "../board/tiled-log";
import { ROLES } from "../election";
import { getEntryTypeName } from "../entry-header";
import type { ElectionState } from "../state/election-state";
import { ReissueCounter } from "./reissues";
import { findRepeatedKeys } from "./roll";

const MAXIMUM_SAMPLE_SIZE = 20;

export type Facts = Awaited<ReturnType<FactsRecorder["buildFacts"]>>;

function getPollingTimes({ schedule }: ElectionState) {
  return { opening_time_ms: schedule.openingTime, closing_time_ms: schedule.closingTime };
}

type PollingTimes = ReturnType<typeof getPollingTimes>;

export class FactsRecorder {
  private readonly initialTimes: PollingTimes;
  private readonly reissues: ReissueCounter;
  private readonly changes: ({ log_index: number; time_ms: number } & PollingTimes)[] = [];
  private readonly suspensions: { start_time_ms: number; end_time_ms: number; ended_by: string }[] =
    [];
  private readonly outages: { start_time_ms: number; duration_ms: number }[] = [];
  private readonly lateComplaints: {
    log_index: number;
    time_ms: number;
    complainer: string;
    dealer: string;
  }[] = [];
  private readonly embargoExtensions: {
    log_index: number;
    time_ms: number;
    embargo_time_ms: number;
    imposed?: true;
  }[] = [];
  private cancellation?: { log_index: number; time_ms: number; reason: string };
  private uptimeMs = 0;
  private openedTime?: number;
  private suspendedTime?: number;
  private closedTime?: number;
  private outcomeLogSize?: number;

  constructor(
    private readonly state: ElectionState,
    private readonly roll: Uint8Array,
  ) {
    this.reissues = new ReissueCounter(state.election.manifest.roll.size);
    this.initialTimes = getPollingTimes(state);
  }

  /** Records the entry that the state has just applied. */
  recordEntry(entry: Uint8Array, logIndex: number): void {
    if (this.outcomeLogSize !== undefined) return;
    const { clock, schedule } = this.state;
    const type = getEntryTypeName(entry);
    const body = new ByteReader(entry.subarray(2));
    const location = { log_index: logIndex, time_ms: clock.time };
    if (type === "tick") this.recordTick();
    if (type === "ballot") this.reissues.recordBallot(body.readUint(4));
    if (type === "reissue") this.reissues.recordReissue(body.readUint(4), clock.time);
    if (type === "reschedule") this.changes.push({ ...location, ...getPollingTimes(this.state) });
    if (type === "embargo_extension") {
      const isImposed =
        !this.state.election.rules.embargoTime && this.embargoExtensions.length === 0;
      this.embargoExtensions.push({
        ...location,
        embargo_time_ms: body.readUint(8),
        imposed: isImposed || undefined,
      });
    }
    if (type === "cancellation") this.cancellation = { ...location, reason: body.readString() };
    if (type === "complaint" && this.state.election.rules.isConfirmedKeyFinal) {
      const role = ROLES[body.readUint(1)]!;
      if (this.state.ceremonies[role].step === "confirmed") {
        const complainer = `${role} ${body.readUint(2)}`;
        this.lateComplaints.push({
          ...location,
          complainer,
          dealer: `${role} ${body.readUint(2)}`,
        });
      }
    }
    const suspendedTime = schedule.hasClosed ? undefined : schedule.suspendedTime;
    if (this.suspendedTime !== undefined && suspendedTime === undefined) {
      this.suspensions.push({
        start_time_ms: this.suspendedTime,
        end_time_ms: clock.time,
        ended_by: type === "tick" ? "timeout" : type,
      });
    }
    this.suspendedTime = suspendedTime;
    if (schedule.hasOpened) this.openedTime ??= clock.time;
    if (schedule.hasClosed) this.closedTime ??= clock.time;
    if (this.state.outcome) this.outcomeLogSize = logIndex + 1;
  }

  /** Requires an outcome. */
  async buildFacts(log: TiledLog) {
    const { election, schedule } = this.state;
    const { rehearsal, title, questions, timeouts } = election.manifest;
    return {
      rehearsal,
      title,
      questions,
      outcome_log_size: this.outcomeLogSize!,
      outcome_log_root: hex.encode(await log.computeRoot(this.outcomeLogSize!)),
      roll: findRepeatedKeys(this.roll, MAXIMUM_SAMPLE_SIZE),
      schedule: {
        ...this.initialTimes,
        changes: this.changes,
        suspensions: this.suspensions,
        opened_time_ms: this.openedTime,
        closed_time_ms: this.closedTime!,
        embargo_extensions: this.embargoExtensions,
      },
      availability: {
        scheduled_duration_ms: schedule.closingTime - schedule.openingTime,
        uptime_ms: this.uptimeMs,
        maximum_tick_gap_ms: timeouts.maximum_tick_gap_ms,
        outage_count: this.outages.length,
        outage_duration_ms: this.outages.reduce((sum, outage) => sum + outage.duration_ms, 0),
        longest_outages: this.outages
          .toSorted((a, b) => b.duration_ms - a.duration_ms)
          .slice(0, MAXIMUM_SAMPLE_SIZE),
      },
      reissues: this.reissues.buildFacts(),
      late_complaints: this.lateComplaints,
      cancellation: this.cancellation,
      revocations: election.rules.hasCourtOrders ? this.countRevocations() : undefined,
    };
  }

  private countRevocations() {
    const { paper, ineligible } = this.state.ballotBox.revocationCounts;
    return {
      paper_count: paper,
      ineligible_count: ineligible,
      eligible_voter_count: this.state.election.manifest.roll.size - paper - ineligible,
    };
  }

  private recordTick(): void {
    const { clock, schedule, election } = this.state;
    const maximumGapMs = election.manifest.timeouts.maximum_tick_gap_ms;
    const startTime = Math.max(clock.previousTime, schedule.openingTime);
    const durationMs = Math.min(clock.time, schedule.closingTime) - startTime;
    if (durationMs <= 0) return;
    // Polls are suspended or closed only after the closing time, where no duration remains.
    if (this.openedTime !== undefined) this.uptimeMs += Math.min(durationMs, maximumGapMs);
    if (clock.time - clock.previousTime > maximumGapMs) {
      this.outages.push({ start_time_ms: startTime, duration_ms: durationMs });
    }
  }
}
