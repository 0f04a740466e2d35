import { useState } from "preact/hooks";
import type { ReceiptCheck } from "../../client/receipt-check";
import { decodeBallot } from "../../protocol/ballot";
import type { Election } from "../../protocol/manifest";
import type { Receipt } from "../../protocol/receipt";
import { CheckOutcome } from "../components/check-outcome";
import { describeSignatures, ReceiptDetails } from "../components/receipt-details";
import { formatDateTime, getText } from "../text";

export interface CheckedReceipt {
  receipt: Receipt;
  check: ReceiptCheck;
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
