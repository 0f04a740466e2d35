/** Follows the election through one replica, and asks others only to confirm a change. */
import type { Board } from "./board";
import {
  decodeStatus,
  deduplicateStatuses,
  getClaim,
  isAvailable,
  selectStatus,
  type Status,
} from "./status";

const STATUS_TIMEOUT_MS = 8000;
/** A status whose board time has not advanced for this long is confirmed again. */
export const STALE_AGE_MS = 30_000;

export interface StatusView {
  /** The newest document whose phase, times and result f + 1 replicas have reported. */
  status?: Status;
  /**
   * "interrupted": replicas respond, but the board is not running. "unconfirmed": too few agree.
   * "disconnected": none sends a status, which says nothing about the election.
   */
  condition: "live" | "interrupted" | "unconfirmed" | "disconnected";
  /** A replica that has just sent `status`. */
  sourceUrl?: string;
  /** A server has just responded, if only with an error, so the device's connection works. */
  isConnected?: boolean;
}

/** Asks `parallelism` replicas, and more until `isSufficient` holds or the timeout passes. */
async function collectStatuses(
  { election, replicas }: Board,
  parallelism: number,
  isSufficient: (statuses: Status[]) => boolean,
): Promise<Map<string, Status>> {
  const statusesByUrl = new Map<string, Status>();
  await replicas
    .runQuery({
      path: "/v1/status",
      parallelism,
      timeoutMs: STATUS_TIMEOUT_MS,
      isRetried: false,
      handleResponse({ body }, url) {
        statusesByUrl.set(url, decodeStatus(election, body));
        return isSufficient([...statusesByUrl.values()]) || undefined;
      },
    })
    .catch(() => undefined);
  return statusesByUrl;
}

export class StatusWatcher {
  private view: StatusView = { condition: "disconnected" };
  /** The device's time and the board's at the last confirmation. */
  private confirmation = { timeMs: 0, boardTimeMs: 0 };
  private progressTimeMs = 0;

  constructor(private readonly board: Board) {}

  async refreshView(): Promise<StatusView> {
    const startTimeMs = Date.now();
    const view = await this.fetchView();
    return { ...view, isConnected: this.board.replicas.lastResponseTimeMs >= startTimeMs };
  }

  private async fetchView(): Promise<StatusView> {
    if (!this.view.status) return this.confirmView();
    const [answer] = await collectStatuses(this.board, 1, () => true);
    if (!answer) return (this.view = { status: this.view.status, condition: "disconnected" });
    const [sourceUrl, status] = answer;
    if (this.needsConfirmation(this.view.status, status)) return this.confirmView();
    const { board_time_ms: boardTimeMs, turnout } = this.view.status;
    if (status.board_time_ms < boardTimeMs || status.turnout.voter_count < turnout.voter_count)
      return this.view;
    if (status.board_time_ms > boardTimeMs) this.progressTimeMs = Date.now();
    return (this.view = { ...this.view, status, sourceUrl });
  }

  private needsConfirmation(shown: Status, status: Status): boolean {
    const elapsedMs = Date.now() - this.confirmation.timeMs;
    const hasClosed = this.confirmation.boardTimeMs + elapsedMs >= shown.close_time_ms;
    return (
      getClaim(status) !== getClaim(shown) ||
      this.view.condition !== (isAvailable(status) ? "live" : "interrupted") ||
      Date.now() - this.progressTimeMs > STALE_AGE_MS ||
      status.board_time_ms > this.confirmation.boardTimeMs + elapsedMs + STALE_AGE_MS ||
      // One replica must not be able to conceal a change for long.
      elapsedMs > (hasClosed ? 2 : 20) * STALE_AGE_MS
    );
  }

  private async confirmView(): Promise<StatusView> {
    const { election, replicas } = this.board;
    const shown = this.view.status;
    const isStale =
      this.view.condition === "interrupted" || Date.now() - this.progressTimeMs > STALE_AGE_MS;
    const isLive = (status: Status) =>
      status.phase === "finished" ||
      (isAvailable(status) &&
        status.board_time_ms >= this.confirmation.boardTimeMs + (isStale ? 1 : 0));
    const selectLive = (statuses: Status[]) =>
      selectStatus(statuses.filter(isLive), election.weakQuorumSize);
    const selectStalled = (statuses: Status[]) =>
      selectStatus(
        statuses.filter((status) => !isLive(status)),
        election.weakQuorumSize,
      );

    const statusesByUrl = await collectStatuses(this.board, election.weakQuorumSize, (statuses) =>
      Boolean(selectLive(statuses) ?? selectStalled(statuses)),
    );
    const statuses = [...statusesByUrl.values()];
    const live = selectLive(statuses);
    const status = live ?? selectStalled(statuses);
    if (!status) {
      const hasEnoughReplicas = deduplicateStatuses(statuses).length >= election.weakQuorumSize;
      const condition = statuses.some(isLive) || !hasEnoughReplicas ? "unconfirmed" : "interrupted";
      return (this.view = {
        status: shown,
        condition: statuses.length > 0 ? condition : "disconnected",
      });
    }

    for (const [url, other] of statusesByUrl) {
      const isOutlier = Math.abs(other.board_time_ms - status.board_time_ms) > STALE_AGE_MS;
      if (isOutlier || getClaim(other) !== getClaim(status) || isLive(other) !== isLive(status))
        replicas.demoteReplica(url);
    }
    // An honest replica has reached the (f + 1)th latest board time.
    const boardTimeMs = deduplicateStatuses(statuses)
      .map((other) => other.board_time_ms)
      .sort((first, second) => second - first)[election.weakQuorumSize - 1]!;
    if (!live || boardTimeMs > this.confirmation.boardTimeMs) this.progressTimeMs = Date.now();
    this.confirmation = {
      timeMs: Date.now(),
      boardTimeMs: Math.max(boardTimeMs, this.confirmation.boardTimeMs),
    };
    // Replicas lag each other slightly, and the turnout must not step backwards.
    const lagMs =
      shown && getClaim(shown) === getClaim(status)
        ? shown.board_time_ms - status.board_time_ms
        : 0;
    return (this.view = {
      status: lagMs > 0 && lagMs < STALE_AGE_MS ? shown : status,
      condition: live ? "live" : "interrupted",
      sourceUrl: replicas.urls.find((url) => statusesByUrl.get(url) === status),
    });
  }
}

/** Believes one replica that polls are open as the manifest has scheduled; anything else takes f + 1. */
export async function fetchSchedule(board: Board): Promise<StatusView> {
  const [status] = (await collectStatuses(board, 1, () => true)).values();
  if (!status) return { condition: "disconnected" };
  const isScheduled = status.close_time_ms === Date.parse(board.election.manifest.closing_time);
  return isScheduled && status.phase === "voting" && isAvailable(status)
    ? { status, condition: "live" }
    : new StatusWatcher(board).refreshView();
}
