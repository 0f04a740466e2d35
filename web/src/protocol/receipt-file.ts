/** Receipt files as editors and mail programs leave them. */
import { decodeUtf8, requireCheck } from "./encoding";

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
