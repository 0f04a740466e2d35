import { decodeBallot } from "../../protocol/ballot";
import { equalBytes, requireCheck } from "../../protocol/encoding";
import { parseReceipt } from "../../protocol/receipt";
import type { TiledLog } from "../board/tiled-log";
import type { ElectionState } from "../state/election-state";

export interface ReceiptFile {
  file: string;
  text: string;
}

export interface ReceiptResult {
  file: string;
  status: "counted" | "replaced" | "not_counted" | "invalid";
  /** Why an invalid file is no receipt of this election. It proves nothing about the board. */
  reason?: string;
}

/** Checks a receipt file against a finished board, and fails only if it proves a fork. */
export async function verifyReceipt(
  state: ElectionState,
  log: TiledLog,
  { file, text }: ReceiptFile,
): Promise<ReceiptResult> {
  let receipt, ballot;
  try {
    receipt = parseReceipt(state.election, text);
    ballot = decodeBallot(receipt.entry);
  } catch (error) {
    return { file, status: "invalid", reason: (error as Error).message };
  }
  const { logIndex, checkpoint } = receipt;
  requireCheck(
    checkpoint.size > log.size ||
      equalBytes(await log.computeRoot(checkpoint.size), checkpoint.root),
    "log.fork",
    `the board does not extend the checkpoint of size ${checkpoint.size} in ${file}`,
  );
  requireCheck(
    logIndex < log.size && equalBytes(await log.readLeafHash(logIndex), ballot.hash),
    "log.fork",
    `the board does not have the ballot of ${file} at log index ${logIndex}`,
  );
  if (state.ballotBox.currentBallots.getBallot(ballot.rollIndex)!.logIndex !== logIndex) {
    return { file, status: "replaced" };
  }
  return { file, status: state.outcome === "certified" ? "counted" : "not_counted" };
}
