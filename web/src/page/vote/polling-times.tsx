import { hasClosed } from "../../client/status";
import type { StatusView } from "../../client/status-watcher";
import type { Election } from "../../protocol/manifest";
import { CancellationNotice, Notice } from "../components/layout";
import { PostponementNote } from "../components/postponement-note";
import { formatDateTime, getText } from "../text";

/** Tells whether polls are open. It is advice only, and never prevents a sign-in or a cast. */
export function PollingTimes({ election, view }: { election: Election; view?: StatusView }) {
  return (
    <div role="status" class="polling-times">
      {view && (renderObstacle(view) ?? renderSchedule(view))}
      {view?.status && <PostponementNote election={election} status={view.status} />}
    </div>
  );
}

/** Tells a voter who has signed in that a cast is likely to fail. */
export function ObstacleNotice({ view }: { view?: StatusView }) {
  return <div role="status">{view && renderObstacle(view)}</div>;
}

/** A close is final, so even a stale status proves it. */
function renderObstacle({ status, condition }: StatusView) {
  if (status?.cancellation)
    return <CancellationNotice title="cancelled.title" cancellation={status.cancellation} />;
  if (status && hasClosed(status)) return <Notice tone="warning">{getText("pollsClosed")}</Notice>;
  if (condition === "interrupted")
    return (
      <Notice tone="warning" title="interrupted.voting">
        {getText("interrupted.voting.text")}
      </Notice>
    );
  if (condition === "live" && status?.phase === "suspended")
    return (
      <Notice tone="warning" title="phase.suspended">
        {getText("next.suspended")}
      </Notice>
    );
  return undefined;
}

function renderSchedule({ status, condition }: StatusView) {
  if (condition === "starting") return <Notice tone="info">{getText("pollsNotOpen")}</Notice>;
  if (!status || condition !== "live") return undefined;
  const times = {
    opening: formatDateTime(status.open_time_ms),
    closing: formatDateTime(status.close_time_ms),
  };
  if (status.phase === "voting") return <p>{getText("signIn.closing", times)}</p>;
  return (
    <Notice tone="info" title="pollsNotOpen">
      {getText("signIn.times", times)}
    </Notice>
  );
}
