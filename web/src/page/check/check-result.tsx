import { useState } from "preact/hooks";
import type { ReceiptCheck } from "../../client/receipt-check";
import { decodeBallot } from "../../protocol/ballot";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import type { Receipt } from "../../protocol/receipt";
import { Card, DownloadButton, Outcome } from "../components/layout";
import { describeSignatures, ReceiptDetails } from "../components/receipt-details";
import { formatDateTime, getText } from "../text";

const TONES = {
  saved: "success",
  counted: "success",
  replaced: "warning",
  notCounted: "warning",
  cancelled: "warning",
  contradicted: "danger",
} as const;

export interface CheckedReceipt {
  receipt: Receipt;
  check: ReceiptCheck;
}

/** The status of a ballot, and what to do about a contradiction. */
export function CheckOutcome({ election, check }: { election: Election; check: ReceiptCheck }) {
  const { status, evidence } = check;
  return (
    <>
      <Outcome tone={TONES[status]} title={`check.${status}`}>
        <p>{getText(`check.${status}.text`)}</p>
      </Outcome>
      {evidence && (
        <Card title="evidence.title">
          <p>{getText("evidence.text")}</p>
          <pre>
            mixvote receipt verify-evidence evidence.json --manifest manifest.json --election-id{" "}
            {hex.encode(election.id)}
          </pre>
          <DownloadButton label="evidence.download" fileName="evidence.json" content={evidence} />
        </Card>
      )}
    </>
  );
}

export function CheckResult({ election, receipt, check }: CheckedReceipt & { election: Election }) {
  const [timeMs] = useState(Date.now);
  return (
    <>
      <CheckOutcome election={election} check={check} />
      <h2>{getText("verified.title")}</h2>
      <ul class="facts">
        <li>{describeSignatures(election, receipt)}</li>
        <li>
          {getText("verified.voter", { number: String(decodeBallot(receipt.entry).rollIndex) })}
        </li>
        <li>{getText("verified.status", { time: formatDateTime(timeMs) })}</li>
      </ul>
      {check.status === "counted" && <p>{getText("verified.limit")}</p>}
      <div class="card">
        <ReceiptDetails election={election} receipt={receipt} />
      </div>
    </>
  );
}
