import { VerificationError } from "../protocol/encoding";
import type { Trustee } from "./election";

/** A failed check as plain data, which can cross a thread boundary. */
export interface Failure {
  check: string;
  detail: string;
}

/** The rest of a proof's verification. It returns the check that the proof fails, if any. */
export type ProofCheck = () => Promise<Failure | undefined>;

/** A valid entry with false content. */
export interface Misconduct extends Failure {
  author: Trustee;
  logIndex: number;
}

/** A failure of an election, with the misconduct that explains it and any entry that causes it. */
export class EntryError extends VerificationError {
  constructor(
    check: string,
    detail: string,
    readonly entry: { logIndex: number; type: string; author: string } | undefined,
    readonly misconduct: Misconduct[] = [],
  ) {
    super(check, detail);
  }
}

export function formatTrustees(trustees: Trustee[]): string {
  return `[${trustees.map(({ name }) => name).join(", ")}]`;
}

export type TaskOutcome<T> = { value: T; failure?: undefined } | { failure: Failure };

/** Returns the result of `compute`, or its failed check. Other errors are local faults and propagate. */
export function catchFailure<T>(compute: () => T): TaskOutcome<T> {
  try {
    return { value: compute() };
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    return { failure: { check: error.check, detail: error.detail } };
  }
}

/** Returns the check that `verify` fails, if any. */
export function findFailure(verify: () => void): Failure | undefined {
  return catchFailure(verify).failure;
}

/** Reports a failure of `compute` as one of `check`, with the original message as its detail. */
export function runAsCheck<T>(check: string, compute: () => T): T {
  try {
    return compute();
  } catch (error) {
    throw error instanceof VerificationError ? new VerificationError(check, error.message) : error;
  }
}

/** Reports the syntax errors of `parse`, those of UTF-8 and base64 too, as `FORMAT.encoding`. */
export function parseTextFile<T>(format: string, parse: () => T): T {
  try {
    return parse();
  } catch (error) {
    if (error instanceof VerificationError && error.check !== "encoding") throw error;
    const detail = error instanceof VerificationError ? error.detail : (error as Error).message;
    throw new VerificationError(`${format}.encoding`, detail);
  }
}
