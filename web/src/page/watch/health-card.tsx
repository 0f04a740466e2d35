/** One replica's unverified claims about the other nodes. */
import { hasClosed, type Status, type TrusteeId } from "../../client/status";
import type { Election } from "../../protocol/manifest";
import { Card, Notice } from "../components/layout";
import { formatDateTime, getText } from "../text";
import type { Claims } from "./claims";
import { formatNames, getTrusteeName, isSameTrustee } from "./trustees";

const NODE_TONES = {
  ready: "success",
  not_ready: "warning",
  unreachable: "danger",
  other_election: "danger",
};

interface HealthProperties {
  election: Election;
  claims: Claims;
}

type Margin = Claims["health"]["margins"][number];

export function getSourceName({ election, claims }: HealthProperties): string {
  return getTrusteeName(election, { role: "replica", index: claims.replicaIndex });
}

/** Reports, at the top of the page, failed replicas and nodes without which the count cannot end. */
export function FailureNotices({ status, ...properties }: HealthProperties & { status: Status }) {
  const { election, claims } = properties;
  const failedNodes = claims.health.nodes.filter(({ state }) => state !== "ready");
  const lackingRoles = claims.health.margins
    .filter((margin) => hasClosed(status) && margin.available_count < margin.required_count)
    .map(({ role }) => role);
  const blockingNodes = failedNodes.filter(({ node }) => lackingRoles.includes(node.role));
  const nodes = blockingNodes.length
    ? blockingNodes
    : failedNodes.filter(({ node }) => node.role === "replica");
  if (nodes.length === 0) return null;
  const failure = getText("health.failure", {
    source: getSourceName(properties),
    names: formatNames(
      election,
      nodes.map(({ node }) => node),
    ),
    time: formatDateTime(Math.min(...nodes.map(({ since_time_ms }) => since_time_ms))),
  });
  return (
    <Notice tone="warning">
      {failure} {getText(blockingNodes.length ? "health.blocked" : "health.safe")}
    </Notice>
  );
}

export function HealthCard(properties: HealthProperties) {
  const { election, claims } = properties;
  const { nodes, margins } = claims.health;
  const source = getSourceName(properties);
  const failedNodes = nodes.filter(({ state }) => state !== "ready");
  const workingNodes = (["replica", "mixer"] as const)
    .flatMap((role) => election.manifest[`${role}s`].map((_, index) => ({ role, index })))
    .filter((trustee) => !failedNodes.some(({ node }) => isSameTrustee(node, trustee)));
  const renderNode = (node: TrusteeId, state: keyof typeof NODE_TONES) => (
    <li class="row">
      <span>{getTrusteeName(election, node)}</span>{" "}
      <span class={`badge ${NODE_TONES[state]}`}>{getText(`node.${state}`)}</span>
    </li>
  );
  return (
    <Card title="health.title">
      <p class="hint">{getText("health.source", { source })}</p>
      {nodes.map(
        ({ node, alarm }) =>
          alarm && (
            <Notice tone="warning">
              {getText("health.alarm", { source, name: getTrusteeName(election, node), alarm })}
            </Notice>
          ),
      )}
      <ul class="nodes">
        {[...new Set(margins.map(({ threshold }) => threshold))].map((threshold) => (
          <li>
            {getText(`threshold.${threshold}`)}
            {margins.filter((margin) => margin.threshold === threshold).map(renderMargin)}
          </li>
        ))}
      </ul>
      <ul class="nodes">{failedNodes.map(({ node, state }) => renderNode(node, state))}</ul>
      <details>
        <summary>{getText("health.working")}</summary>
        <ul class="nodes">{workingNodes.map((node) => renderNode(node, "ready"))}</ul>
      </details>
    </Card>
  );
}

function renderMargin({ role, available_count, required_count, member_count }: Margin) {
  const margin = available_count - required_count;
  return (
    <div class="row">
      <span class="hint">
        {getText(`health.${role}s`, {
          count: available_count,
          total: member_count,
          required: required_count,
        })}
      </span>
      <span class={`badge ${["danger", "warning", "success"][Math.sign(margin) + 1]}`}>
        {getText(margin < 0 ? "health.missing" : "health.spare", { count: Math.abs(margin) })}
      </span>
    </div>
  );
}
