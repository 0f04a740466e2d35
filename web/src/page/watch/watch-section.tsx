import { useState } from "preact/hooks";
import { hasClosed } from "../../client/status";
import { STALE_AGE_MS, type StatusView } from "../../client/status-watcher";
import { CancellationNotice, Heading, Notice, Steps } from "../components/layout";
import { useClock } from "../components/use-clock";
import { useStatusView } from "../components/use-status-view";
import { explainFailure } from "../problem";
import type { SectionProperties } from "../section";
import { formatDateTime, getText, type MessageKey } from "../text";
import { AuditCard } from "./audit-card";
import { parseClaims } from "./claims";
import { formatAge } from "./formats";
import { FailureNotices, HealthCard } from "./health-card";
import { NextStepCard } from "./next-step-card";
import { ResultCard } from "./result-card";
import { CascadeCard, OperatorCard } from "./trustees";
import { TurnoutCard } from "./turnout-card";
import "../styles/watch.css";

const STEP_NAMES: MessageKey[] = [
  "step.setup",
  "step.voting",
  "step.mixing",
  "step.decryption",
  "result",
];
const STEP_INDEXES = {
  key_ceremony: 0,
  awaiting_opening: 0,
  voting: 1,
  suspended: 1,
  mixing: 2,
  embargoed: 3,
  decryption: 3,
  finished: 4,
};
const TITLES_BY_OUTCOME = {
  certified: "phase.finished",
  too_few_ballots: "phase.noResult",
  cancelled: "cancelled.title",
} as const;

/** Only a live status makes its phase the heading. */
function describeView(view: StatusView | undefined, isPaused: boolean): [MessageKey, MessageKey?] {
  if (!view) return ["loading"];
  if (isPaused) return ["watch.paused", "watch.paused.text"];
  const { status, condition } = view;
  if (status?.result) return [TITLES_BY_OUTCOME[status.result.outcome]];
  if (condition === "starting") return ["phase.starting"];
  if (condition === "live") return [`phase.${status!.phase}`];
  if (condition === "disconnected" && view.isConnected)
    return ["watch.unconfirmed", explainFailure(true)];
  if (condition === "disconnected") return ["watch.disconnected", explainFailure(false)];
  if (condition === "unconfirmed")
    return status
      ? ["watch.outdated", "watch.outdated.text"]
      : ["watch.unconfirmed", "watch.stale"];
  if (status && hasClosed(status)) return ["interrupted.count", "interrupted.count.text"];
  return [
    status?.phase === "voting" ? "interrupted.voting" : "interrupted.service",
    "interrupted.voting.text",
  ];
}

export function WatchSection({ board }: SectionProperties) {
  const { election } = board;
  const [isPaused, setIsPaused] = useState(false);
  const view = useStatusView(board, "watcher", isPaused);
  const status = view?.status;
  const [title, warning] = describeView(view, isPaused);
  const claims = parseClaims(view?.report);
  const isCurrent = view?.condition === "live" || view?.condition === "interrupted";
  const currentClaims = isCurrent && !status?.result ? claims : undefined;

  return (
    <>
      {status && !status.cancellation && (
        <Steps names={STEP_NAMES} currentIndex={STEP_INDEXES[status.phase]} />
      )}
      <div aria-live="polite">
        <Heading>{getText(title)}</Heading>
        {warning && <Notice tone="warning">{getText(warning)}</Notice>}
        {status?.cancellation && <CancellationNotice cancellation={status.cancellation} />}
        {currentClaims && (
          <FailureNotices election={election} status={status!} claims={currentClaims} />
        )}
      </div>
      {status && (
        <>
          <p class="hint">
            <StatusTime
              timeMs={status.board_time_ms}
              clockOffsetMs={board.clockOffsetMs}
              isLive={!warning}
            />{" "}
            {!status.result && (
              <button class="link" onClick={() => setIsPaused(!isPaused)}>
                {getText(isPaused ? "watch.resume" : "watch.pause")}
              </button>
            )}
          </p>
          {status.result && (
            <ResultCard
              election={election}
              result={status.result}
              receipts={view.receipts}
              timeMs={status.waiting.since_time_ms}
            />
          )}
          {!warning && <NextStepCard election={election} status={status} claims={claims} />}
          <div class="grid">
            <TurnoutCard
              status={status}
              history={claims?.history}
              rollSize={election.manifest.roll.size}
            />
            {currentClaims && <HealthCard election={election} claims={currentClaims} />}
          </div>
          {status.trustees.length > 0 && <CascadeCard election={election} status={status} />}
        </>
      )}
      <OperatorCard election={election} />
      <AuditCard board={board} />
    </>
  );
}

/** The age relies on the device's clock, so it is shown only for a status that is known to be old. */
function StatusTime({
  timeMs,
  clockOffsetMs,
  isLive,
}: {
  timeMs: number;
  clockOffsetMs: number;
  isLive: boolean;
}) {
  const ageMs = useClock() + clockOffsetMs - timeMs;
  const age = !isLive && ageMs > STALE_AGE_MS ? ` (${formatAge(ageMs)})` : "";
  return <>{getText("watch.updated", { time: formatDateTime(timeMs, true) + age })}</>;
}
