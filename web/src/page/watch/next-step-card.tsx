import { hasClosed, type Status, type TrusteeId } from "../../client/status";
import type { Election } from "../../protocol/manifest";
import { Card } from "../components/layout";
import { PostponementNote } from "../components/postponement-note";
import { formatDateTime, getText } from "../text";
import type { Claims } from "./claims";
import { formatTime } from "./formats";
import { getSourceName } from "./health-card";
import { formatNames, getTrusteeName, isSameTrustee } from "./trustees";

export function NextStepCard({
  election,
  status,
  claims,
}: {
  election: Election;
  status: Status;
  claims?: Claims;
}) {
  const { phase, embargo_time_ms: embargoTimeMs = 0 } = status;
  if (phase === "finished") return null;
  const { nodes, since_time_ms: sinceTimeMs } = status.waiting;
  // While replicas wait for absent mixers, the log shows only that it lacks their own entries.
  const claimedNodes = claims?.waiting.nodes ?? [];
  const awaitsAbsentMixers =
    phase === "mixing" &&
    nodes.every(({ role }) => role === "replica") &&
    claimedNodes.length > 0 &&
    claimedNodes.every(
      (node) =>
        node.role === "mixer" &&
        status.trustees.some(
          (trustee) => isSameTrustee(trustee.node, node) && trustee.cascade === "absent",
        ),
    );
  const awaitedNodes = awaitsAbsentMixers ? claimedNodes : nodes;
  const names = formatNames(election, awaitedNodes);
  return (
    <Card title="next.title">
      <p>
        {getText(`next.${phase}`, {
          opening: formatDateTime(status.open_time_ms),
          closing: formatDateTime(status.close_time_ms),
        })}
      </p>
      <PostponementNote election={election} status={status} />
      {embargoTimeMs > Math.max(status.board_time_ms, status.close_time_ms) && (
        <p>{getText("next.embargo", { time: formatDateTime(embargoTimeMs) })}</p>
      )}
      {names && (
        <p>
          {getText("watch.waiting", { names, time: formatTime(sinceTimeMs, status.board_time_ms) })}
        </p>
      )}
      {claims && hasClosed(status) && (
        <Forecast election={election} status={status} claims={claims} nodes={awaitedNodes} />
      )}
      {names && claims && (
        <details>
          <summary>{getText("next.detail")}</summary>
          <p class="hint">
            {getText("health.source", { source: getSourceName({ election, claims }) })}
          </p>
          <p lang="en">{claims.waiting.next_step}</p>
        </details>
      )}
    </Card>
  );
}

/** One replica's claims. It shows deadlines only of the awaited `nodes`. */
function Forecast({
  status,
  nodes,
  ...properties
}: {
  election: Election;
  status: Status;
  claims: Claims;
  nodes: TrusteeId[];
}) {
  const { forecast } = properties.claims;
  if (!forecast) return null;
  const source = getSourceName(properties);
  const formatFutureTime = (timeMs: number) =>
    formatTime(Math.max(timeMs, status.board_time_ms), status.board_time_ms);
  const findDeadlineMs = (node: TrusteeId) =>
    forecast.deadlines.find((deadline) => isSameTrustee(deadline.node, node))?.time_ms;
  const unlimitedNodes = nodes.filter((node) => findDeadlineMs(node) === undefined);
  const resultTimeMs = forecast.blocked ? undefined : forecast.result_time_ms;
  return (
    <div class="forecast">
      {resultTimeMs !== undefined && (
        <p>
          <strong>{getText("forecast.result", { time: formatFutureTime(resultTimeMs) })}</strong>
        </p>
      )}
      {forecast.blocked && <p>{getText("forecast.blocked")}</p>}
      {nodes
        .filter((node) => !unlimitedNodes.includes(node))
        .map((node) => (
          <p>
            {getText("forecast.deadline", {
              name: getTrusteeName(properties.election, node),
              time: formatFutureTime(findDeadlineMs(node)!),
            })}
          </p>
        ))}
      {unlimitedNodes.length > 0 && (
        <p>
          {getText("forecast.noDeadline", {
            names: formatNames(properties.election, unlimitedNodes),
          })}
        </p>
      )}
      <p class="hint">{getText("health.source", { source })}</p>
    </div>
  );
}
