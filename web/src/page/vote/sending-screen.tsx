import { useState } from "preact/hooks";
import { computeFingerprint } from "../../protocol/challenge";
import { ActionButton, CodeValue, Outcome } from "../components/layout";
import { useClock } from "../components/use-clock";
import { WaitText } from "../components/wait-text";
import { getText } from "../text";
import { isUnconfirmed, UNCONFIRMED_DELAY_MS } from "../voter/state";
import type { ScreenProperties } from "./screen";

/** A replica holds a cast for up to 20 s before it responds. */
const MAXIMUM_RESPONSE_AGE_MS = 30_000;

export function SendingScreen({ board, step, dispatchEvent }: ScreenProperties<"sending">) {
  const { election, replicas } = board;
  const nowMs = useClock();
  const [startTimeMs] = useState(step.signingTimeMs ?? nowMs);
  const isDelayed = isUnconfirmed(step, nowMs);
  const isConnected =
    replicas.lastResponseTimeMs > Math.max(startTimeMs, nowMs - MAXIMUM_RESPONSE_AGE_MS);
  const cause = isConnected ? "unconfirmed.interrupted" : "unconfirmed.silent";
  return (
    <>
      <Outcome
        tone={isDelayed ? "warning" : "info"}
        title={isDelayed ? "unconfirmed.title" : "sending.title"}
      >
        <p>
          {getText(isDelayed ? "unconfirmed.text" : "sending.text", { count: election.quorumSize })}
        </p>
        <progress aria-label={getText("sending.title")} />
      </Outcome>
      {isDelayed && (
        <>
          <p role="status">
            {nowMs - startTimeMs >= UNCONFIRMED_DELAY_MS &&
              (navigator.onLine && replicas.isOverloaded() ? (
                <WaitText replicas={replicas} />
              ) : (
                getText(navigator.onLine ? cause : "error.offline")
              ))}
          </p>
          <div class="card">
            <p>{getText("unconfirmed.leave")}</p>
            <CodeValue
              label="fingerprint"
              value={computeFingerprint(election, step.ballot.ciphertext)}
            />
            <CodeValue label="voterNumber" value={String(step.ballot.rollIndex)} />
          </div>
          <div class="actions">
            <ActionButton
              isSecondary
              label="unconfirmed.stop"
              onClick={() => dispatchEvent({ type: "stop" })}
            />
          </div>
        </>
      )}
    </>
  );
}
