import { useRef } from "preact/hooks";
import { Notice } from "../components/layout";
import { buildFragment } from "../location";
import { getText } from "../text";
import { listAnonymousBallots } from "../voter/reducer";
import type { VoterState } from "../voter/state";

/** Reports the sending that the current screen does not show. It names no voter and no outcome. */
export function SendingBanner({
  state,
  isVoteSection,
}: {
  state: VoterState;
  isVoteSection: boolean;
}) {
  const { name } = state.step;
  const hasLeftSending = useRef(false);
  hasLeftSending.current =
    !isVoteSection && name !== "codes" && (name === "sending" || hasLeftSending.current);
  const isPending = listAnonymousBallots(state).length > 0;
  return (
    <div role="status">
      {hasLeftSending.current && (
        <Notice tone={name === "sending" ? "warning" : "info"}>
          {getText(name === "sending" ? "banner.sending" : "banner.ended")}{" "}
          <a href={buildFragment({ page: "vote" })}>{getText("banner.open")}</a>
        </Notice>
      )}
      {name === "codes" && (isPending || state.hasUnreadOutcome) && (
        <Notice tone="neutral">
          {getText(isPending ? "banner.earlierSending" : "banner.earlierEnded")}{" "}
          {getText("banner.earlierAdvice")}
        </Notice>
      )}
    </div>
  );
}
