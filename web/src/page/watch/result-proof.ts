/** Compares a status's totals with the Result entries of a certified log. */
import type { Status } from "../../client/status";
import { ByteReader, HASH_BYTE_COUNT } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { parseReceipt } from "../../protocol/receipt";
import { readTotals } from "../../protocol/totals";

const RESULT_TYPE = 0x28;

export type Result = NonNullable<Status["result"]>;

/** Only valid entries are logged, so the author's signature needs no check. */
function readLoggedResult(
  election: Election,
  text: string,
): { logIndex: number; totals: string }[] {
  try {
    const { entry, logIndex } = parseReceipt(election, text);
    const reader = new ByteReader(entry);
    // The type, the format version, the author and the list's hash.
    const [type] = reader.readBytes(2 + 3 + HASH_BYTE_COUNT);
    return type === RESULT_TYPE ? [{ logIndex, totals: JSON.stringify(readTotals(reader)) }] : [];
  } catch {
    return [];
  }
}

function formatTotals({ manifest }: Election, result: Result): string {
  const totals: ReturnType<typeof readTotals> = {
    ballotCount: result.counted_ballot_count,
    invalidCount: result.invalid_ballot_count,
    questions: manifest.questions.map(({ id, choices }) => ({
      choiceTotals: choices.map((choice) => result.tally[id]?.choices[choice.id] ?? NaN),
      blankTotal: result.tally[id]?.blank ?? NaN,
    })),
  };
  return JSON.stringify(totals);
}

/**
 * A replica logs at most one Result, and a faulty one may log a false one. So only those of a
 * quorum prove or contradict `result`. No signature covers `receipts`, which may have any shape.
 */
export function checkResult(
  election: Election,
  result: Result,
  receipts: unknown,
): "proven" | "unproven" | "contradicted" {
  const loggedResults = (Array.isArray(receipts) ? receipts : [])
    .slice(0, election.replicaKeys.length)
    .flatMap((text) => readLoggedResult(election, text));
  const countEntries = (totals: string) =>
    new Set(
      loggedResults.filter((other) => other.totals === totals).map(({ logIndex }) => logIndex),
    ).size;
  const certified = loggedResults.find(({ totals }) => countEntries(totals) >= election.quorumSize);
  if (!certified) return "unproven";
  return certified.totals === formatTotals(election, result) ? "proven" : "contradicted";
}
