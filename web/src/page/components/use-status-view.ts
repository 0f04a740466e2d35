import { useEffect, useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { waitFor } from "../../client/http";
import { type StatusView, StatusWatcher } from "../../client/status-watcher";

const POLL_INTERVAL_MS = 3000;

/** Polls while the page is visible, until the election has finished. */
export function useStatusView(board: Board, isPaused: boolean): StatusView | undefined {
  const [watcher] = useState(() => new StatusWatcher(board));
  const [view, setView] = useState<StatusView>();
  const isPolling = !isPaused && view?.status?.phase !== "finished";
  useEffect(() => {
    let isActive = isPolling;
    async function pollStatus(): Promise<void> {
      while (isActive) {
        const nextView = document.hidden ? undefined : await watcher.refreshView();
        if (isActive && nextView) setView(nextView);
        await waitFor(POLL_INTERVAL_MS);
      }
    }
    void pollStatus();
    return () => {
      isActive = false;
    };
  }, [isPolling]);
  return view;
}
