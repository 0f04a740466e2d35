import { type Checkpoint, formatCheckpoint, parseBase64Hash, parseCheckpoint } from "./checkpoint";
import { base64, requireCheck } from "./encoding";
import type { Election } from "./manifest";
import { hashLeaf, isIncluded } from "./merkle";
import { type CodeFormat, encodePrefix, formatCode, parseCode } from "./typed-code";

export const MAXIMUM_RECEIPT_BYTE_COUNT = 262_144;
const TLOG_PROOF =
  /^c2sp\.org\/tlog-proof@v1\nextra (\S+)\nindex (0|[1-9]\d{0,14})\n((?:\S{44}\n){0,64})\n(.+)$/s;
const LOG_INDEX_LENGTH = 9;
export const TRACKING_CODE: CodeFormat = {
  payloadLength: 29,
  checksumLength: 3,
  checksumLabel: "tracking-code-checksum",
};

/** A verified proof that a quorum has logged `entry`. `text` is the canonical receipt file. */
export interface Receipt {
  text: string;
  entry: Uint8Array;
  logIndex: number;
  checkpoint: Checkpoint;
}

export function parseReceipt(election: Election, text: string): Receipt {
  const [, extra, index, hashLines = "", note] = TLOG_PROOF.exec(text) ?? [];
  requireCheck(extra && note, "encoding", "the receipt is not a tlog-proof");
  const entry = base64.decode(extra);
  const logIndex = Number(index);
  const checkpoint = parseCheckpoint(election, note);
  const proof = hashLines.split("\n").slice(0, -1).map(parseBase64Hash);
  requireCheck(
    isIncluded(hashLeaf(entry), logIndex, proof, checkpoint),
    "log.inclusion",
    `the entry is not at log index ${logIndex}`,
  );
  const canonicalText = text.slice(0, -note.length) + formatCheckpoint(election, checkpoint);
  return { text: canonicalText, entry, logIndex, checkpoint };
}

export function computeTrackingCode({ entry, logIndex }: Receipt): string {
  const index = logIndex.toString(16).toUpperCase().padStart(LOG_INDEX_LENGTH, "0");
  return formatCode(
    TRACKING_CODE,
    index + encodePrefix(hashLeaf(entry), TRACKING_CODE.payloadLength - LOG_INDEX_LENGTH),
  );
}

/** Returns the canonical spelling of a typed code, and its log index. */
export function parseTrackingCode(text: string): { code: string; logIndex: number } {
  const payload = parseCode(TRACKING_CODE, text);
  const logIndex = Number(`0x${payload.slice(0, LOG_INDEX_LENGTH)}`);
  requireCheck(Number.isInteger(logIndex), "code.checksum", "the log index is not hexadecimal");
  return { code: formatCode(TRACKING_CODE, payload), logIndex };
}
