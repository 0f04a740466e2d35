import type { Status } from "../../client/status";
import type { Election } from "../../protocol/manifest";
import { Card, Notice } from "../components/layout";
import { getText } from "../text";
import { getTrusteeName } from "./trustees";

const NODE_TONES = {
  ready: "success",
  not_ready: "warning",
  unreachable: "danger",
  other_election: "danger",
};

/** One replica's unverified claims about the other nodes. */
export function HealthCard({
  election,
  status,
  sourceUrl,
}: {
  election: Election;
  status: Status;
  sourceUrl: string;
}) {
  const { nodes, margins } = status.health;
  // The index is a claim too, so the address accompanies the name.
  const sourceName = getTrusteeName(election, { role: "replica", index: status.replica.index });
  const source = `${sourceName} (${new URL(sourceUrl).host})`;
  const renderNodes = (isReady: boolean) => (
    <ul class="nodes">
      {nodes
        .filter(({ state }) => (state === "ready") === isReady)
        .map(({ node, state }) => (
          <li class="row">
            {getTrusteeName(election, node)}{" "}
            <span class={`badge ${NODE_TONES[state]}`}>{getText(`node.${state}`)}</span>
          </li>
        ))}
    </ul>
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
        {margins.map(({ threshold, role, available_count, required_count, member_count }) => {
          const margin = available_count - required_count;
          return (
            <li class="row">
              <span>
                {getText(`threshold.${threshold}`)}
                <span class="hint">
                  {getText(`health.${role}s`, {
                    count: available_count,
                    total: member_count,
                    required: required_count,
                  })}
                </span>
              </span>
              <span class={`badge ${["danger", "warning", "success"][Math.sign(margin) + 1]}`}>
                {getText(margin < 0 ? "health.missing" : "health.spare", {
                  count: Math.abs(margin),
                })}
              </span>
            </li>
          );
        })}
      </ul>
      {renderNodes(false)}
      <details>
        <summary>{getText("health.working")}</summary>
        {renderNodes(true)}
      </details>
      <p class="hint">{getText("health.roles")}</p>
    </Card>
  );
}
