import { decodeBallot } from "../protocol/ballot";
import { formatCheckpoint } from "../protocol/checkpoint";
import { base64, equalBytes, hex } from "../protocol/encoding";
import type { Receipt } from "../protocol/receipt";
import { contradictsReceipt, type CredentialsContent, isFinalStage } from "../protocol/statement";
import type { Agreement, Board } from "./board";

export interface ReceiptCheck {
  status: "saved" | "replaced" | "counted" | "notCounted" | "cancelled" | "contradicted";
  /** The text of the evidence file, if the status is "contradicted". */
  evidence?: string;
  stage?: CredentialsContent["stage"];
  /** When the ballot was logged, if known. */
  timeMs?: number;
}

/** Returns the status of a credential's current ballot. */
export function getBallotStatus(stage: CredentialsContent["stage"]): ReceiptCheck["status"] {
  return isFinalStage(stage) ? stage : "saved";
}

export async function checkReceipt(board: Board, receipt: Receipt): Promise<ReceiptCheck> {
  const { election } = board;
  const reportContradiction = (
    { statements }: Agreement,
    subject: { receipt: string } | { checkpoint: string } = { receipt: receipt.text },
  ): ReceiptCheck => ({
    status: "contradicted",
    evidence: JSON.stringify({
      format_version: 1,
      election_id: hex.encode(election.id),
      ...subject,
      statements: statements.map((statement) => base64.encode(statement.bytes)),
    }),
  });

  const ballot = decodeBallot(receipt.entry);
  const agreement = await board.lookUpCredential(ballot.rollIndex, receipt.checkpoint);
  const statement = agreement.statements[0]!;
  if (agreement.hasForked || contradictsReceipt(election, statement, receipt))
    return reportContradiction(agreement);
  const { stage, records } = agreement.content as CredentialsContent;
  if (equalBytes(records[0]!.currentBallot!.hash, ballot.hash)) {
    return { status: getBallotStatus(stage), stage };
  }
  // A later ballot must not hide the loss of this one, so it has to be found in the log too.
  const answer = await board.lookUpBallot(ballot, statement.checkpoint);
  if ("entry" in answer) return { status: "replaced" };
  // A fork here contradicts the first answer's checkpoint, and possibly not the receipt's.
  return answer.hasForked
    ? reportContradiction(answer, { checkpoint: formatCheckpoint(election, statement.checkpoint) })
    : reportContradiction(answer);
}
