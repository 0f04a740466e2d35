import { useEffect, useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { waitFor } from "../../client/http";
import { type StatusView, StatusWatcher } from "../../client/status-watcher";

/** While polls are open as scheduled, a voter's screen asks this rarely. */
const VOTER_POLL_INTERVAL_MS = 300_000;
/** Spreads the requests of the screens that are open at the closing time. */
const CLOSE_SPREAD_MS = 30_000;
const HIDDEN_CHECK_INTERVAL_MS = 1000;

const watchersByBoard = new WeakMap<Board, StatusWatcher>();

/** Polls while the page is visible, until the election has finished. */
export function useStatusView(
  board: Board,
  role: "voter" | "watcher",
  isPaused = false,
): StatusView | undefined {
  const [view, setView] = useState<StatusView>();
  const isPolling = !isPaused && !view?.status?.result;
  useEffect(() => {
    // All screens share one watcher, so that none accepts an older status than another has shown.
    const watcher = watchersByBoard.get(board) ?? new StatusWatcher(board);
    watchersByBoard.set(board, watcher);
    let isActive = isPolling;
    async function pollStatus(): Promise<void> {
      while (isActive) {
        if (document.hidden) {
          await waitFor(HIDDEN_CHECK_INTERVAL_MS);
          continue;
        }
        const nextView = await watcher.refreshView(role);
        if (isActive) setView(nextView);
        const { status, condition } = nextView;
        const pauseMs =
          role === "voter" && condition === "live" && status?.phase === "voting"
            ? Math.min(VOTER_POLL_INTERVAL_MS, status.close_time_ms - watcher.getTimeMs()) +
              CLOSE_SPREAD_MS * Math.random()
            : 0;
        await waitFor(Math.max(pauseMs, watcher.choosePollDelayMs()));
      }
    }
    void pollStatus();
    return () => {
      isActive = false;
    };
  }, [isPolling]);
  return view;
}
