/** The screens that end a session without a receipt. */
import { computeFingerprint } from "../../protocol/challenge";
import { ActionButton, CodeValue, DownloadButton, Outcome } from "../components/layout";
import { formatDateTime, getText, type MessageKey } from "../text";
import type { DispatchEvent } from "../voter/use-voter";
import type { ScreenProperties } from "./screen";

const MESSAGES_BY_REFUSAL_CODE: Record<string, MessageKey> = {
  stale_replaced_hash: "refused.stale",
  polls_closed: "pollsClosed",
  already_voted: "alreadyVoted",
  revoked_credential: "notOnRoll",
  revoked_index: "refused.revoked",
};

export function FinishButton({
  label = "receipt.finish",
  dispatchEvent,
}: {
  label?: MessageKey;
  dispatchEvent: DispatchEvent;
}) {
  return (
    <div class="actions">
      <ActionButton isSecondary label={label} onClick={() => dispatchEvent({ type: "finish" })} />
    </div>
  );
}

export function NoBallotScreen({ step: { stage }, dispatchEvent }: ScreenProperties<"noBallot">) {
  if (stage === "cancelled")
    return (
      <>
        <Outcome tone="warning" title="cancelled.title">
          <p>{getText("noBallot.cancelled")}</p>
        </Outcome>
        <FinishButton dispatchEvent={dispatchEvent} />
      </>
    );
  const isAhead = stage === "notOpen" || stage === "suspended";
  return (
    <>
      <Outcome
        tone={isAhead ? "info" : "warning"}
        title={stage === "notOpen" ? "pollsNotOpen" : "noBallot.title"}
      >
        <p>{getText(isAhead ? `noBallot.${stage}` : "noBallot.closed")}</p>
      </Outcome>
      <FinishButton dispatchEvent={dispatchEvent} />
    </>
  );
}

export function RevocationScreen({ board, step, dispatchEvent }: ScreenProperties<"revoked">) {
  const { revocation, receipt } = step;
  return (
    <>
      <Outcome tone="warning" title="revoked.title">
        <p>
          {getText(`revoked.${revocation.reason}`, {
            time: formatDateTime(revocation.timeMs, true),
          })}
        </p>
      </Outcome>
      <p>
        {getText("revoked.receipt", {
          count: receipt.checkpoint.signatures.length,
          total: board.election.replicaKeys.length,
        })}
      </p>
      <div class="actions">
        <DownloadButton
          label="receipt.download"
          fileName={`revocation-${receipt.logIndex}.txt`}
          content={receipt.text}
        />
      </div>
      <FinishButton dispatchEvent={dispatchEvent} />
    </>
  );
}

export function RefusalScreen({ step: { code }, dispatchEvent }: ScreenProperties<"refused">) {
  const canRestart = code !== "polls_closed" && code !== "already_voted";
  return (
    <>
      <Outcome tone="danger" title="refused.title">
        <p>{getText("refused.text")}</p>
      </Outcome>
      <p>{getText(MESSAGES_BY_REFUSAL_CODE[code] ?? "refused.other", { code })}</p>
      <FinishButton label={canRestart ? "restart" : undefined} dispatchEvent={dispatchEvent} />
    </>
  );
}

export function StoppedScreen({ board, step, dispatchEvent }: ScreenProperties<"stopped">) {
  return (
    <>
      <Outcome tone="warning" title="stopped.title">
        <p>{getText("stopped.text")}</p>
      </Outcome>
      <div class="card">
        <p>{getText("unconfirmed.leave")}</p>
        <CodeValue
          label="fingerprint"
          value={computeFingerprint(board.election, step.ballot.ciphertext)}
        />
      </div>
      <FinishButton dispatchEvent={dispatchEvent} />
    </>
  );
}
