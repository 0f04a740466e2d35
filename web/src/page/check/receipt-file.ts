import { decodeBallot } from "../../protocol/ballot";
import { VerificationError } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { parseReceipt, type Receipt } from "../../protocol/receipt";
import { decodeReceiptFile } from "../../protocol/receipt-file";
import { Problem } from "../problem";

/** Returns the ballot's receipt in a file, or throws a problem that names the cause. */
export function readReceiptFile(election: Election, bytes: Uint8Array): Receipt {
  let text = "";
  try {
    text = decodeReceiptFile(bytes);
    const receipt = parseReceipt(election, text);
    decodeBallot(receipt.entry);
    return receipt;
  } catch (error) {
    if (error instanceof VerificationError && error.check === "checkpoint.origin")
      throw new Problem("check.otherElection", "file");
    if (error instanceof VerificationError && error.check === "receipt.count")
      throw new Problem("check.severalReceipts", "file");
    throw new Problem(
      /tlog-proof@v1\W*extra/.test(text) ? "check.damagedFile" : "check.invalidFile",
      "file",
    );
  }
}
