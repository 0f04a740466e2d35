import type { Status } from "../../client/status";
import { Card } from "../components/layout";
import { formatDateTime, formatNumber, getText } from "../text";
import type { Claims } from "./claims";
import { formatPercentage } from "./formats";

interface TurnoutProperties {
  status: Status;
  history?: Claims["history"];
}

export function TurnoutCard({
  status,
  history,
  rollSize,
}: TurnoutProperties & { rollSize: number }) {
  const count = status.turnout.voter_count;
  const { reissue_count = 0, paper_count = 0, ineligible_count = 0 } = status.roll_changes ?? {};
  // As on the certificate, the turnout excludes revoked voters.
  const total = rollSize - paper_count - ineligible_count;
  return (
    <Card title="turnout.title">
      <p>
        <strong class="figure">{formatPercentage(count / Math.max(1, total))}</strong>{" "}
        {getText("turnout.count", { count, total })}
      </p>
      {count > 0 && <TurnoutChart status={status} history={history} />}
      {reissue_count + paper_count + ineligible_count > 0 && (
        <p class="hint">
          {getText("turnout.changes", {
            reissued: reissue_count,
            paper: paper_count,
            ineligible: ineligible_count,
          })}
        </p>
      )}
    </Card>
  );
}

function TurnoutChart({ status, history = [] }: TurnoutProperties) {
  const count = status.turnout.voter_count;
  const startMs = status.open_time_ms;
  const endMs = Math.max(startMs + 1, Math.min(status.board_time_ms, status.close_time_ms));
  const samples = history
    .filter(
      (sample) =>
        sample.time_ms >= startMs && sample.time_ms < endMs && sample.voter_count <= count,
    )
    .map(
      (sample) =>
        `${(100 * (sample.time_ms - startMs)) / (endMs - startMs)},${100 - (100 * sample.voter_count) / count}`,
    );
  const points = ["0,100", ...samples, "100,0"].join(" ");
  const start = formatDateTime(startMs);
  const end = formatDateTime(endMs);
  return (
    <div
      class="turnout-chart"
      role="img"
      aria-label={getText("turnout.chart", { start, end, count })}
    >
      <div>{formatNumber(count)}</div>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none">
        <polygon points={`${points} 100,100`} />
        <polyline points={points} />
      </svg>
      <div class="row">
        <span>{start}</span>
        <span>{end}</span>
      </div>
    </div>
  );
}
