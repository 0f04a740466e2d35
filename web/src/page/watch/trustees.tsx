import type { ComponentChildren } from "preact";
import type { Status, TrusteeId } from "../../client/status";
import type { Election } from "../../protocol/manifest";
import { Card } from "../components/layout";
import { formatTime, getText } from "../text";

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
          step.node.role === "mixer" &&
          step.node.index === node.index &&
          step.outcome !== "expired" &&
          step.outcome !== "voided",
      ),
  );
  const acceptedCount = status.trustees.filter(
    ({ node, cascade }) => node.role === "mixer" && cascade === "accepted",
  ).length;
  return (
    <Card title="cascade.title">
      <p class="hint">{getText("cascade.text")}</p>
      <p>
        {getText("cascade.progress", {
          count: acceptedCount,
          total: election.manifest.mixers.length,
        })}
      </p>
      <ol class="timeline">
        {status.cascade.map((step) => (
          <TimelineItem
            name={getTrusteeName(election, step.node)}
            state={STATES_BY_OUTCOME[step.outcome]}
          >
            <p class="hint">
              {step.end_time_ms
                ? `${formatTime(step.start_time_ms)} – ${formatTime(step.end_time_ms)}`
                : getText("cascade.since", { time: formatTime(step.start_time_ms) })}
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
