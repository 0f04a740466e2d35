/** The facts of docs/specification/report.md, from the entries up to the outcome. */
import { ByteReader, hex } from "../../protocol/encoding";
import { POINT_BYTE_COUNT } from "../../protocol/group";
import type { TiledLog } from "../board/tiled-log";
import { ROLES } from "../election";
import { getEntryTypeName } from "../entry-header";
import type { ElectionState } from "../state/election-state";
import { ReissueCounter } from "./reissues";

const MAXIMUM_SAMPLE_SIZE = 20;

export type Facts = Awaited<ReturnType<FactsRecorder["buildFacts"]>>;

function findRepeatedKeys(roll: Uint8Array) {
  const keys = Array.from({ length: roll.length / POINT_BYTE_COUNT }, (_, index) =>
    hex.encode(roll.subarray(index * POINT_BYTE_COUNT, (index + 1) * POINT_BYTE_COUNT)),
  );
  const counts = new Map<string, number>();
  for (const key of keys) counts.set(key, (counts.get(key) ?? 0) + 1);
  const indexes = [...keys.keys()].filter((index) => counts.get(keys[index]!)! > 1);
  return {
    size: keys.length,
    repeated_key_count: indexes.length,
    first_repeated_indexes: indexes.slice(0, MAXIMUM_SAMPLE_SIZE),
  };
}

function getPollingTimes({ schedule }: ElectionState) {
  return { opening_time_ms: schedule.openingTime, closing_time_ms: schedule.closingTime };
}

type PollingTimes = ReturnType<typeof getPollingTimes>;

export class FactsRecorder {
  private readonly initialTimes: PollingTimes;
  private readonly reissues = new ReissueCounter();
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
  }[] = [];
  private uptimeMs = 0;
  private openedTime?: number;
  private suspendedTime?: number;
  private closedTime?: number;
  private outcomeLogSize?: number;

  constructor(
    private readonly state: ElectionState,
    private readonly roll: Uint8Array,
  ) {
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
      this.embargoExtensions.push({ ...location, embargo_time_ms: body.readUint(8) });
    }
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
      roll: findRepeatedKeys(this.roll),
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
