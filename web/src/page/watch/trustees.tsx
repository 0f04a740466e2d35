import type { ComponentChildren } from "preact";
import type { Status, TrusteeId } from "../../client/status";
import type { Election, Identity } from "../../protocol/manifest";
import { Card } from "../components/layout";
import { getText } from "../text";
import { formatTime } from "./formats";

const MAXIMUM_NAME_COUNT = 3;
const CASCADE_TONES = {
  none: "neutral",
  absent: "neutral",
  missed: "neutral",
  ready: "neutral",
  leased: "info",
  under_review: "info",
  accepted: "success",
  expired: "warning",
  voided: "neutral",
  out_of_attempts: "warning",
  excluded: "danger",
} as const;
const STATES_BY_OUTCOME = {
  leased: "leased",
  expired: "expired",
  voided: "voided",
  pending: "under_review",
  accepted: "accepted",
  rejected: "excluded",
} as const;

export function getTrusteeName({ manifest }: Election, { role, index }: TrusteeId): string {
  return manifest[`${role}s`][index]?.name ?? `${role} ${index}`;
}

export function isSameTrustee(first: TrusteeId, second: TrusteeId): boolean {
  return first.role === second.role && first.index === second.index;
}

export function formatNames(election: Election, nodes: TrusteeId[]): string {
  const otherCount = nodes.length - MAXIMUM_NAME_COUNT;
  const names = nodes
    .slice(0, MAXIMUM_NAME_COUNT)
    .map((node) => getTrusteeName(election, node))
    .join(", ");
  return otherCount > 0 ? getText("watch.others", { names, count: otherCount }) : names;
}

/** The manifest names the operators, so this card needs no status. */
export function OperatorCard({ election: { manifest } }: { election: Election }) {
  const renderNames = (identities: Identity[]) => (
    <ul>
      {identities.map(({ name }) => (
        <li>
          <bdi>{name}</bdi>
        </li>
      ))}
    </ul>
  );
  return (
    <Card title="operators.title">
      <p>{getText("health.roles")}</p>
      <h3>{getText("operators.replicas")}</h3>
      {renderNames(manifest.replicas)}
      <details>
        <summary>{getText("operators.mixers")}</summary>
        {renderNames(manifest.mixers)}
      </details>
    </Card>
  );
}

/** An absent mixer can still become ready until the cascade is sealed. */
function getMixerState(state: Status["trustees"][number]["cascade"], { phase }: Status) {
  return state === "absent" && phase !== "mixing" ? "missed" : state;
}

/** Every lease in order, then the mixers whose state no lease shows. */
export function CascadeCard({ election, status }: { election: Election; status: Status }) {
  const remainingMixers = status.trustees.filter(
    ({ node }) =>
      node.role === "mixer" &&
      !status.cascade.some(
        (step) =>
          isSameTrustee(step.node, node) && step.outcome !== "expired" && step.outcome !== "voided",
      ),
  );
  const acceptedCount = status.trustees.filter(
    ({ node, cascade }) => node.role === "mixer" && cascade === "accepted",
  ).length;
  const formatStepTime = (timeMs: number) => formatTime(timeMs, status.board_time_ms);
  return (
    <Card title="cascade.title">
      <p class="hint">{getText("cascade.text")}</p>
      <p>
        {getText("cascade.progress", {
          count: acceptedCount,
          total: election.manifest.mixers.length,
        })}{" "}
        {status.cascade.some(({ node }) => node.role === "replica") && getText("cascade.replicas")}
      </p>
      <ol class="timeline">
        {status.cascade.map((step) => (
          <TimelineItem
            name={getTrusteeName(election, step.node)}
            state={STATES_BY_OUTCOME[step.outcome]}
          >
            <p class="hint">
              {step.end_time_ms
                ? `${formatStepTime(step.start_time_ms)} – ${formatStepTime(step.end_time_ms)}`
                : getText("cascade.since", { time: formatStepTime(step.start_time_ms) })}
            </p>
            {step.evidence && (
              <p>
                {getText("cascade.invalidShuffle")} {getText("cascade.evidence")}{" "}
                <span lang="en">{step.evidence}</span>
              </p>
            )}
          </TimelineItem>
        ))}
        {remainingMixers.map(({ node, cascade, commitment }) => (
          <TimelineItem
            name={getTrusteeName(election, node)}
            state={commitment === "rejected" ? "excluded" : getMixerState(cascade, status)}
          >
            {commitment === "rejected" && <p>{getText("cascade.invalidCommitment")}</p>}
          </TimelineItem>
        ))}
      </ol>
    </Card>
  );
}

function TimelineItem({
  name,
  state,
  children,
}: {
  name: string;
  state: keyof typeof CASCADE_TONES;
  children: ComponentChildren;
}) {
  return (
    <li class={CASCADE_TONES[state]}>
      <div class="row">
        <strong>{name}</strong> <span class="badge">{getText(`cascade.${state}`)}</span>
      </div>
      {children}
    </li>
  );
}
