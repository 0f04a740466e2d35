/** Follows the signed status through one source, and asks others only if it is not current. */
import type { Board } from "./board";
import type { ReplicaPool } from "./replicas";
import { decodeSignedStatus, type Report, type SignedStatus, type Status } from "./status";

const STATUS_TIMEOUT_MS = 13_000;
const POLL_INTERVAL_MS = 8000;
/** With the jitter and a file's own age, a status is then still replaced before it is stale. */
const MAXIMUM_POLL_INTERVAL_MS = 20_000;
export const STALE_AGE_MS = 30_000;
/** One replica's report can sustain a confirmed interruption for this long. */
const CONFIRMATION_LIFETIME_MS = 60_000;
/** Stale mirrors keep a watcher from the result for 1 to 2 times this long. */
const BYPASS_INTERVAL_MS = 600_000;

/** The signed status with the largest log size, and what came with it. */
export interface StatusView extends Partial<SignedStatus> {
  /**
   * "starting", "interrupted": f + 1 replicas report that the board has not started, or is not
   * running. "unconfirmed": the status is stale for an unknown reason. "disconnected": no source
   * sends one, which says nothing about the election.
   */
  condition: "live" | "starting" | "interrupted" | "unconfirmed" | "disconnected";
  /** A server has just responded, if only with an error, so the device's connection works. */
  isConnected?: boolean;
}

function isReady({ claims }: Report): boolean {
  return claims.availability === "ready";
}

/** Returns the board time of `report` minus that of `status`, or NaN if either is absent. */
function computeLeadMs({ claims }: Report, status: Status | undefined): number {
  return Number(claims.board_time_ms) - Number(status?.board_time_ms);
}

export class StatusWatcher {
  private status?: Status;
  private report?: Report;
  private receipts?: unknown;
  /** When a watcher whose mirrors stay stale next asks the replicas. */
  private bypassTimeMs = 0;
  private interruptionTimeMs = 0;
  /** Only a status beyond the last live one can show that the device's clock is wrong. */
  private liveLogSize = 0;
  private requestedIntervalMs = 0;

  constructor(private readonly board: Board) {}

  /** Returns the board's time, as well as the device knows it. */
  getTimeMs(): number {
    return Date.now() + this.board.clockOffsetMs;
  }

  /** Returns the time until the next poll, which a crowded source lengthens with Retry-After. */
  choosePollDelayMs(): number {
    const intervalMs = Math.min(this.requestedIntervalMs, MAXIMUM_POLL_INTERVAL_MS);
    return Math.max(intervalMs, POLL_INTERVAL_MS) * (1 + Math.random() / 4);
  }

  /**
   * A watcher leaves the mirrors if none answers, and otherwise rarely: in an outage all watchers
   * find them stale, and would prolong it. A voter needs a replica anyway.
   */
  async refreshView(role: "voter" | "watcher"): Promise<StatusView> {
    const { mirrors, replicas } = this.board;
    const startTimeMs = Date.now();
    let condition = mirrors ? await this.askMirrors(mirrors) : "disconnected";
    const isBypassDue = this.bypassTimeMs > 0 && startTimeMs >= this.bypassTimeMs;
    if (condition === "live" || isBypassDue || !this.bypassTimeMs)
      this.bypassTimeMs = startTimeMs + BYPASS_INTERVAL_MS * (1 + Math.random());
    const mayBypass =
      role === "voter" || (isBypassDue && this.getTimeMs() > (this.status?.close_time_ms ?? 0));
    if (condition === "disconnected" || (condition !== "live" && mayBypass))
      condition = await this.askReplicas();
    const { status, report, receipts } = this;
    const isConnected = replicas.lastResponseTimeMs >= startTimeMs;
    return { status, report, receipts, condition, isConnected };
  }

  private async askMirrors(mirrors: ReplicaPool): Promise<StatusView["condition"]> {
    let hasValidFile = false;
    await this.pollSources(mirrors, ({ status }) => {
      hasValidFile = true;
      return this.isCurrent(status);
    });
    // A mirror passes on the files of faulty replicas too, and its next one may be valid again.
    if (this.isCurrent(this.status)) return "live";
    return hasValidFile ? "unconfirmed" : "disconnected";
  }

  private async askReplicas(): Promise<StatusView["condition"]> {
    const { election, replicas } = this.board;
    // One URL yields one report, and a replica that replays another's report cannot count twice.
    const reportsBySigner = new Map<number, Report>();
    const isConfirmed = (predicate: (report: Report) => boolean) =>
      [...reportsBySigner.values()].filter(predicate).length >= election.weakQuorumSize;
    // Reports can be replayed, and a ready replica may itself lack a recent status.
    const confirmsStatus = (report: Report) =>
      isReady(report) && computeLeadMs(report, this.status) <= STALE_AGE_MS;
    const wasInterrupted = Date.now() - this.interruptionTimeMs < CONFIRMATION_LIFETIME_MS;
    let condition: StatusView["condition"] = "disconnected";

    const judgeFile = ({ status, report }: SignedStatus): StatusView["condition"] => {
      reportsBySigner.set(report.replicaIndex, report);
      if (this.status?.result || (isReady(report) && this.isCurrent(status))) return "live";
      if (!this.status && isConfirmed(({ claims }) => claims.log_size === 0)) return "starting";
      if (!isReady(report) && wasInterrupted) return "interrupted";
      if (isConfirmed((other) => !isReady(other))) {
        this.interruptionTimeMs = Date.now();
        return "interrupted";
      }
      if (!this.status || !isConfirmed(confirmsStatus) || this.status.log_size <= this.liveLogSize)
        return "unconfirmed";
      // An honest replica has a recent tick, so the device's clock is ahead.
      this.board.clockOffsetMs = this.status.board_time_ms - Date.now();
      return "live";
    };

    await this.pollSources(replicas, (file) => {
      condition = judgeFile(file);
      if (condition === "live") {
        this.interruptionTimeMs = 0;
        this.liveLogSize = this.status!.log_size;
      }
      return condition !== "unconfirmed" || isConfirmed(confirmsStatus);
    });
    return condition;
  }

  /** Asks one source after another, until `isSufficient` holds or all have been asked. */
  private async pollSources(
    sources: ReplicaPool,
    isSufficient: (file: SignedStatus) => boolean,
  ): Promise<void> {
    await sources
      .runQuery({
        path: "/v1/signed-status",
        timeoutMs: STATUS_TIMEOUT_MS,
        isPoll: true,
        handleResponse: ({ body, retryAfterMs }) => {
          const file = decodeSignedStatus(this.board.election, body);
          this.recordFile(file);
          this.requestedIntervalMs = retryAfterMs;
          return isSufficient(file) || undefined;
        },
      })
      .catch(() => undefined);
  }

  private recordFile({ status, report, receipts }: SignedStatus): void {
    if (!status || status.log_size < (this.status?.log_size ?? 0)) return;
    this.status = status;
    this.receipts = receipts;
    // A mirror can combine a current status with any report that a replica has ever signed.
    this.report = computeLeadMs(report, status) >= -STALE_AGE_MS ? report : undefined;
    // A signed tick cannot be in the future.
    this.board.clockOffsetMs += Math.max(0, status.board_time_ms - this.getTimeMs());
  }

  private isCurrent(status: Status | undefined): boolean {
    return Boolean(
      status && (status.result || this.getTimeMs() - status.board_time_ms <= STALE_AGE_MS),
    );
  }
}
