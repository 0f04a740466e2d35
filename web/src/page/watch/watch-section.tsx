import { useState } from "preact/hooks";
import { hasClosed, type Status } from "../../client/status";
import { STALE_AGE_MS, type StatusView } from "../../client/status-watcher";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { Card, CopyButton, Heading, Notice, Steps } from "../components/layout";
import { useClock } from "../components/use-clock";
import { explainFailure } from "../problem";
import type { SectionProperties } from "../section";
import { formatAge, formatDateTime, formatTime, getText, type MessageKey } from "../text";
import { ResultCard, TurnoutCard } from "./charts";
import { HealthCard } from "./health-card";
import { CascadeCard, getTrusteeName } from "./trustees";
import { useStatusView } from "./use-status-view";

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
const MAXIMUM_NAME_COUNT = 3;

/** Only a live status makes its phase the heading. */
function describeView(view: StatusView | undefined, isPaused: boolean): [MessageKey, MessageKey?] {
  if (!view) return ["loading"];
  if (isPaused) return ["watch.paused", "watch.paused.text"];
  const { status, condition } = view;
  if (condition === "live") return [`phase.${status!.phase}`];
  if (condition === "disconnected" && view.isConnected)
    return ["watch.unconfirmed", explainFailure(true)];
  if (condition === "disconnected") return ["watch.disconnected", explainFailure(false)];
  if (condition === "unconfirmed") return ["watch.unconfirmed", "watch.stale"];
  if (status && hasClosed(status)) return ["interrupted.count", "interrupted.count.text"];
  return [
    status?.phase === "voting" ? "interrupted.voting" : "interrupted.service",
    "interrupted.voting.text",
  ];
}

export function WatchSection({ board }: SectionProperties) {
  const { election, replicas } = board;
  const [isPaused, setIsPaused] = useState(false);
  const view = useStatusView(board, isPaused);
  const status = view?.status;
  const [title, warning] = describeView(view, isPaused);
  const auditCommand = `mixvote audit ${view?.sourceUrl ?? replicas.rankUrls()[0]} --election-id ${hex.encode(election.id)}`;

  return (
    <>
      {status && <Steps names={STEP_NAMES} currentIndex={STEP_INDEXES[status.phase]} />}
      <div aria-live="polite">
        <Heading>{getText(title)}</Heading>
        {warning && <Notice tone="warning">{getText(warning)}</Notice>}
      </div>
      {status && (
        <>
          <p class="hint">
            <StatusTime timeMs={status.board_time_ms} isLive={!warning} />{" "}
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
              timeMs={status.waiting.since_time_ms}
            />
          )}
          {!warning && <NextStepCard election={election} status={status} />}
          <div class="grid">
            <TurnoutCard status={status} rollSize={election.manifest.roll.size} />
            {view.sourceUrl && !status.result && (
              <HealthCard sourceUrl={view.sourceUrl} election={election} status={status} />
            )}
          </div>
          {hasClosed(status) && <CascadeCard election={election} status={status} />}
        </>
      )}
      <Card title="audit.title">
        <p>{getText("audit.text")}</p>
        <pre>{auditCommand}</pre>
        <CopyButton key={auditCommand} label="audit.copy" text={auditCommand} />
      </Card>
    </>
  );
}

/** The age relies on the device's clock, so it is shown only for a status that is known to be old. */
function StatusTime({ timeMs, isLive }: { timeMs: number; isLive: boolean }) {
  const ageMs = useClock() - timeMs;
  const age = !isLive && ageMs > STALE_AGE_MS ? ` (${formatAge(ageMs)})` : "";
  return <>{getText("watch.updated", { time: formatDateTime(timeMs, true) + age })}</>;
}

function NextStepCard({ election, status }: { election: Election; status: Status }) {
  const { phase, waiting } = status;
  if (phase === "finished") return null;
  const otherCount = waiting.nodes.length - MAXIMUM_NAME_COUNT;
  const firstNames = waiting.nodes
    .slice(0, MAXIMUM_NAME_COUNT)
    .map((node) => getTrusteeName(election, node))
    .join(", ");
  const names =
    otherCount > 0 ? getText("watch.others", { names: firstNames, count: otherCount }) : firstNames;
  return (
    <Card title="next.title">
      <p>
        {getText(`next.${phase}`, {
          opening: formatDateTime(status.open_time_ms),
          closing: formatDateTime(status.close_time_ms),
        })}
      </p>
      {names && (
        <>
          <p>{getText("watch.waiting", { names, time: formatTime(waiting.since_time_ms) })}</p>
          <details>
            <summary>{getText("next.detail")}</summary>
            <p lang="en">{waiting.next_step}</p>
          </details>
        </>
      )}
    </Card>
  );
}
