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

/**
 * A ballot's receipt without white space. Every field but the two numbers has a fixed length.
 * Signatures after another origin line belong to an unreadable copy, such as one in HTML.
 */
const COMPACT_RECEIPT =
  /c2sp\.org\/tlog-proof@v1extra(.{356})index(\d{1,15}?)((?:[^=]{43}=){0,64}?)(mixvote\/v1\/[0-9a-f]{64})(\d{1,15}?)([^=]{43}=)(.*?)(?:mixvote\/v1\/|$)/;
const COMPACT_SIGNATURE = /(mixvote\/replica\/\d{1,2}?)([^=]{91}=)/g;

/** RFC 2045. It removes a plain receipt's base64 padding, so the plain form is read too. */
function decodeQuotedPrintable(text: string): string {
  return text.replace(/=(?:([0-9a-f]{2})|[ \t]*\r?\n)/gi, (_, code?: string) =>
    code ? String.fromCharCode(Number.parseInt(code, 16)) : "",
  );
}

/** Parses one occurrence of a receipt, which may end before its last signatures. */
function parseCopy(symbols: string): { entry: string; signatureCount: number; text: string }[] {
  const [, entry, logIndex, proof = "", origin, size, root, signatures = ""] =
    COMPACT_RECEIPT.exec(symbols) ?? [];
  if (!entry) return [];
  const signatureLines = new Set(
    [...signatures.matchAll(COMPACT_SIGNATURE)].map(
      ([, name, signature]) => `— ${name} ${signature}`,
    ),
  );
  const text = [
    `c2sp.org/tlog-proof@v1\nextra ${entry}\nindex ${logIndex}`,
    proof.replaceAll("=", "=\n"),
    `${origin}\n${size}\n${root}\n`,
    ...signatureLines,
    "",
  ].join("\n");
  return [{ entry, signatureCount: signatureLines.size, text }];
}

/** Undoes an editor's or a mail program's encoding, wrapping, quoting and surrounding text. */
export function decodeReceiptFile(bytes: Uint8Array): string {
  // Only ASCII characters carry data, and their bytes are equal in UTF-8, UTF-16 and ANSI.
  const content = new TextDecoder("latin1").decode(bytes);
  // A mail can repeat the receipt in a preview, a quotation or a part with another encoding.
  const [copy, ...others] = [content, decodeQuotedPrintable(content)]
    .flatMap((text) => text.replace(/[^\w+/=.@-]/g, "").split(/(?=c2sp\.org\/tlog-proof@v1extra)/))
    .flatMap(parseCopy)
    .sort((first, second) => second.signatureCount - first.signatureCount);
  if (!copy) return `${decodeUtf8(bytes).replaceAll("\r\n", "\n").trim()}\n`;
  requireCheck(
    others.every(({ entry }) => entry === copy.entry),
    "receipt.count",
    "the file has more than one receipt",
  );
  return copy.text;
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
