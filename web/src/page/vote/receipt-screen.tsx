import { useState } from "preact/hooks";
import type { Election } from "../../protocol/manifest";
import { computeTrackingCode } from "../../protocol/receipt";
import { CheckOutcome } from "../components/check-outcome";
import { ActionButton, CopyButton, DownloadButton, Outcome } from "../components/layout";
import { QrCode } from "../components/qr-code";
import { describeSignatures, ReceiptDetails } from "../components/receipt-details";
import { formatDateTime, getText } from "../text";
import type { ReceiptStep } from "../voter/state";
import type { ScreenProperties } from "./screen";
import { useHistory } from "./use-history";
import { VoteSteps } from "./vote-steps";

export function ReceiptScreen({ board, step, dispatchEvent }: ScreenProperties<"receipt">) {
  const { election } = board;
  const { receipt } = step;
  const trackingCode = computeTrackingCode(receipt);
  const [isKept, setIsKept] = useState(step.source === "lookup");
  const [isConfirming, setIsConfirming] = useState(false);
  const finishSession = () => dispatchEvent({ type: "finish" });
  useHistory(() => setIsConfirming(true));

  function printReceipt(): void {
    setIsKept(true);
    print();
  }

  if (isConfirming) {
    return (
      <div>
        <Outcome tone="warning" title="finish.title">
          <p>{getText("finish.text")}</p>
        </Outcome>
        <div class="actions">
          <ActionButton label="finish.cancel" onClick={() => setIsConfirming(false)} />
          <ActionButton isSecondary label="receipt.finish" onClick={finishSession} />
        </div>
      </div>
    );
  }
  return (
    <>
      <VoteSteps current="receipt" />
      <ReceiptStatus election={election} step={step} />
      {step.keys && step.check && (
        <div class="actions">
          <ActionButton label="revote.start" onClick={() => dispatchEvent({ type: "revote" })} />
        </div>
      )}
      <h2>{getText("receipt.keep")}</h2>
      <p>{getText("receipt.purpose")}</p>
      <div class="card code-card">
        <ReceiptDetails election={election} receipt={receipt} />
        <QrCode election={election} type="tracking" code={trackingCode} />
      </div>
      <div class="actions">
        <DownloadButton
          label="receipt.download"
          fileName={`receipt-${receipt.logIndex}.txt`}
          content={receipt.text}
          onClick={() => setIsKept(true)}
        />
        <CopyButton label="receipt.copy" text={trackingCode} onCopy={() => setIsKept(true)} />
        <ActionButton isSecondary label="receipt.print" onClick={printReceipt} />
      </div>
      <p class="hint">{getText("receipt.recovery")}</p>
      <div class="actions">
        <ActionButton
          isSecondary
          label="receipt.finish"
          onClick={isKept ? finishSession : () => setIsConfirming(true)}
        />
      </div>
    </>
  );
}

function ReceiptStatus({ election, step }: { election: Election; step: ReceiptStep }) {
  const { check, problem } = step;
  if (!check) {
    return (
      <Outcome
        tone={problem ? "warning" : "info"}
        title={problem ? "unchecked.title" : "receipt.checking"}
      >
        <p>
          {problem ? `${getText("unchecked.text")} ${getText(problem.key)}` : getText("loading")}
        </p>
      </Outcome>
    );
  }
  if (check.status !== "saved") return <CheckOutcome election={election} check={check} />;
  const { stage = "open", timeMs } = check;
  const canChange = stage === "open" && election.manifest.revoting_allowed && !step.keys;
  return (
    <>
      {step.source === "cast" ? (
        <Outcome tone="success" title="receipt.title">
          <p>
            {step.isRevote && getText("receipt.replaces")}{" "}
            {describeSignatures(election, step.receipt)}
          </p>
        </Outcome>
      ) : (
        // This ballot need not be the one that the voter sent last, so it is not shown as a success.
        <Outcome tone="info" title="revote.title">
          <p>
            <strong>
              {timeMs === undefined
                ? getText("current.saved")
                : getText("current.savedAt", { time: formatDateTime(timeMs, true) })}
            </strong>{" "}
            {getText("current.text")}
          </p>
        </Outcome>
      )}
      {canChange && <p>{getText("receipt.changeable")}</p>}
      {stage === "closed" && <p>{getText("current.closed")}</p>}
      {stage === "suspended" && <p>{getText("next.suspended")}</p>}
    </>
  );
}
