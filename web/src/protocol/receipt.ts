import { type Checkpoint, formatCheckpoint, parseBase64Hash, parseCheckpoint } from "./checkpoint";
import { base64, decodeUtf8, requireCheck } from "./encoding";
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

/** A ballot's receipt without white space. Every field but the two numbers has a fixed length. */
const COMPACT_RECEIPT =
  /c2sp\.org\/tlog-proof@v1extra(.{356})index(\d{1,15}?)((?:[^=]{43}=){0,64}?)(mixvote\/v1\/[0-9a-f]{64})(\d{1,15}?)([^=]{43}=)/;
const COMPACT_SIGNATURE = /(mixvote\/replica\/\d{1,2}?)([^=]{91}=)/g;

/** RFC 2045. It would remove a plain receipt's base64 padding, so the plain form is tried first. */
function decodeQuotedPrintable(text: string): string {
  return text.replace(/=(?:([0-9a-f]{2})|[ \t]*\r?\n)/gi, (_, code?: string) =>
    code ? String.fromCharCode(Number.parseInt(code, 16)) : "",
  );
}

/** Undoes an editor's or a mail program's encoding, wrapping, quoting and surrounding text. */
export function decodeReceiptFile(bytes: Uint8Array): string {
  // Only ASCII characters carry data, and their bytes are equal in UTF-8, UTF-16 and ANSI.
  const content = new TextDecoder("latin1").decode(bytes);
  const symbols =
    [content, decodeQuotedPrintable(content)]
      .map((text) => text.replace(/[^\w+/=.@-]/g, ""))
      .find((candidate) => COMPACT_RECEIPT.test(candidate)) ?? "";
  const [, entry, logIndex, proof = "", origin, size, root] = COMPACT_RECEIPT.exec(symbols) ?? [];
  if (!entry) return `${decodeUtf8(bytes).replaceAll("\r\n", "\n").trim()}\n`;
  // A mail can repeat the receipt, in a quotation or, possibly unreadable, in its HTML part.
  requireCheck(
    [...symbols.matchAll(new RegExp(COMPACT_RECEIPT, "g"))].every((other) => other[1] === entry),
    "encoding",
    "the file has more than one receipt",
  );
  return [
    `c2sp.org/tlog-proof@v1\nextra ${entry}\nindex ${logIndex}`,
    proof.replaceAll("=", "=\n"),
    `${origin}\n${size}\n${root}\n`,
    ...new Set(
      [...symbols.matchAll(COMPACT_SIGNATURE)].map(
        ([, name, signature]) => `— ${name} ${signature}`,
      ),
    ),
    "",
  ].join("\n");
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
