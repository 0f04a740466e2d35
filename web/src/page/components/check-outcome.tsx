import type { ReceiptCheck } from "../../client/receipt-check";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { getText } from "../text";
import { Card, DownloadButton, Outcome } from "./layout";

const OUTCOMES = {
  saved: { tone: "success", title: "check.saved" },
  counted: { tone: "success", title: "check.counted" },
  replaced: { tone: "warning", title: "check.replaced" },
  notCounted: { tone: "warning", title: "check.notCounted" },
  cancelled: { tone: "warning", title: "check.cancelled" },
  contradicted: { tone: "danger", title: "check.contradicted" },
} as const;

/** The status of a ballot, and what to do about a contradiction. */
export function CheckOutcome({ election, check }: { election: Election; check: ReceiptCheck }) {
  const { status, evidence } = check;
  return (
    <>
      <Outcome {...OUTCOMES[status]}>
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
