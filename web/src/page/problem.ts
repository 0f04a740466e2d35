/** What a screen tells the user when a step fails. */
import { QueryError } from "../client/replicas";
import { VerificationError } from "../protocol/encoding";
import {
  type CodeFormat,
  normalizeSymbols,
  parseCode,
  removeSeparators,
} from "../protocol/typed-code";
import type { MessageKey } from "./text";

/** Holds a message's key rather than its text, so that it follows a change of language. */
export class Problem extends Error {
  constructor(
    readonly key: MessageKey,
    readonly field?: string,
    readonly values?: Record<string, string | number>,
  ) {
    super(key);
  }
}

const MESSAGES_BY_CHECK: Record<string, MessageKey> = {
  randomness: "error.randomness",
  "log.fork": "error.log.fork",
  "manifest.id": "error.manifest.id",
  "link.election": "error.link",
};

function findMessage(error: unknown): MessageKey | undefined {
  return error instanceof VerificationError ? MESSAGES_BY_CHECK[error.check] : undefined;
}

/** Attributes a failure to the election only if one of its servers was reached. */
export function explainFailure(isConnected: boolean): MessageKey {
  if (isConnected) return "error.interrupted";
  return globalThis.navigator?.onLine === false ? "error.offline" : "error.unreachable";
}

export function convertToProblem(error: unknown): Problem {
  if (error instanceof Problem) return error;
  if (error instanceof QueryError) return new Problem(explainFailure(error.isConnected));
  return new Problem(findMessage(error) ?? "error.unexpected");
}

/** Runs `parse` on user input, and reports a failure as `problem`. */
export function parseInput<T>(parse: () => T, problem: Problem): T {
  try {
    return parse();
  } catch {
    throw problem;
  }
}

/** Keypads type the digits of their script. Unicode encodes each script's in a run from 0 to 9. */
function convertDigit(digit: string): string {
  let offset = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(digit.codePointAt(0)! - offset - 1))) offset++;
  return String(offset % 10);
}

export function parseVoterNumber(text: string): number {
  const digits = normalizeSymbols(
    text.replace(/\p{Nd}/gu, convertDigit).replace(/[.,'’](?=\d{3})/g, ""),
  );
  if (!/^\d{1,9}$/.test(digits)) throw new Problem("voterNumber.error", "voter");
  return Number(digits);
}

export function requireValidCode(format: CodeFormat, text: string, field: string): void {
  const actual = removeSeparators(text).length;
  const expected = format.payloadLength + format.checksumLength;
  parseInput(
    () => parseCode(format, text),
    new Problem(actual === expected ? "code.typo" : "code.length", field, { actual, expected }),
  );
}
