import { useEffect, useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { fetchSchedule, type StatusView } from "../../client/status-watcher";
import { Notice } from "../components/layout";
import { formatDateTime, getText } from "../text";

/** Tells whether polls are open. It is advice only, and never prevents a sign-in. */
export function PollingTimes({ board }: { board: Board }) {
  const [view, setView] = useState<StatusView>();
  useEffect(() => void fetchSchedule(board).then(setView), []);
  return (
    <div role="status" class="polling-times">
      {view && <ScheduleText {...view} />}
    </div>
  );
}

function ScheduleText({ status, condition }: StatusView) {
  const phase = status?.phase ?? "voting";
  if (phase === "suspended")
    return (
      <Notice tone="warning" title="phase.suspended">
        {getText("next.suspended")}
      </Notice>
    );
  if (phase !== "voting" && phase !== "key_ceremony" && phase !== "awaiting_opening")
    return <Notice tone="warning">{getText("pollsClosed")}</Notice>;
  if (condition === "interrupted")
    return (
      <Notice tone="warning" title="interrupted.voting">
        {getText("interrupted.voting.text")}
      </Notice>
    );
  if (!status) return null;
  const times = {
    opening: formatDateTime(status.open_time_ms),
    closing: formatDateTime(status.close_time_ms),
  };
  if (phase === "voting") return <p>{getText("signIn.closing", times)}</p>;
  return (
    <Notice tone="info" title="pollsNotOpen">
      {getText("signIn.times", times)}
    </Notice>
  );
}
