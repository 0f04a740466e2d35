/** The result of a run, with the JSON keys of `mixvote audit`. */
import { VerificationError } from "../protocol/encoding";
import type { Role } from "./election";
import type { Facts } from "./facts/recorder";
import { formatFacts } from "./facts/text";
import { EntryError, type Misconduct } from "./failure";
import type { ElectionState } from "./state/election-state";
import type { Totals } from "./state/trustee-entry";
import type { ReceiptResult } from "./transcript/receipts";

export interface CheckResult {
  name: string;
  passed: boolean;
  detail: string;
  broken_rule?: string;
  log_index?: number;
  entry_type?: string;
  author?: string;
}

export interface Report {
  verified: boolean;
  failure?: string;
  outcome: NonNullable<ElectionState["outcome"]> | "unverified";
  counted_ballot_count: number;
  invalid_ballot_count: number;
  tally: Record<string, { choices: Record<string, number>; blank: number }>;
  accepted_shuffles: { role: Role; index: number }[];
  cheating_mixer_indexes: number[];
  misconduct: string[];
  facts?: Facts;
  checks: CheckResult[];
  checkpoint?: { size: number; root: string };
  receipts?: ReceiptResult[];
  /** Present for exactly one receipt. */
  receipt_status?: ReceiptResult["status"];
}

function describeMisconduct(misconduct: Misconduct[]) {
  const authors = [...new Set(misconduct.map(({ author }) => author))];
  return {
    cheating_mixer_indexes: authors
      .filter(({ committee }) => committee.role === "mixer")
      .map(({ index }) => index)
      .sort((a, b) => a - b),
    misconduct: misconduct
      .toSorted((a, b) => a.logIndex - b.logIndex)
      .map(
        ({ author, logIndex, check, detail }) =>
          `${author.name}: log entry ${logIndex}: ${check}: ${detail}`,
      ),
  };
}

export function buildFailureReport(
  passedChecks: CheckResult[],
  stepName: string,
  error: Error,
): Report {
  const { entry, misconduct = [] }: Partial<EntryError> = error instanceof EntryError ? error : {};
  const failedCheck = {
    name: stepName,
    passed: false,
    detail: error.message,
    broken_rule: error instanceof VerificationError ? error.check : undefined,
    log_index: entry?.logIndex,
    entry_type: entry?.type,
    author: entry?.author,
  };
  return {
    verified: false,
    failure: error.message,
    outcome: "unverified",
    counted_ballot_count: 0,
    invalid_ballot_count: 0,
    tally: {},
    accepted_shuffles: [],
    ...describeMisconduct(misconduct),
    checks: [...passedChecks, failedCheck],
  };
}

function buildTally(state: ElectionState, totals?: Totals): Report["tally"] {
  return Object.fromEntries(
    (totals?.questions ?? []).map(({ choiceTotals, blankTotal }, questionIndex) => {
      const { id, choices } = state.election.manifest.questions[questionIndex]!;
      const entries = choices.map((choice, index) => [choice.id, choiceTotals[index]!]);
      return [id, { choices: Object.fromEntries(entries), blank: blankTotal }];
    }),
  );
}

export function buildSuccessReport(
  checks: CheckResult[],
  state: ElectionState,
  misconduct: Misconduct[],
  facts: Facts,
  totals?: Totals,
): Report {
  return {
    verified: true,
    outcome: state.outcome!,
    counted_ballot_count: totals?.ballotCount ?? 0,
    invalid_ballot_count: totals?.invalidCount ?? 0,
    tally: buildTally(state, totals),
    accepted_shuffles: [...state.cascade.shuffles]
      .filter(([, { decision }]) => decision === "accepted")
      .map(([{ committee, index }]) => ({ role: committee.role, index })),
    ...describeMisconduct(misconduct),
    facts,
    checks,
  };
}

/** The rules that a mirror or a network can break for a valid election. */
const READ_RULES = [
  "file.missing",
  "file.unavailable",
  "file.size",
  "checkpoint.encoding",
  "log.root",
  "log.tile",
  "log.bundle",
  "blob.descriptor",
  "blob.chunk",
];

function formatCheck({ name, passed, detail, broken_rule }: CheckResult): string {
  return READ_RULES.includes(broken_rule ?? "")
    ? `FAILED read: ${detail}\nThe check ${name} is incomplete, because the source has not supplied this file intact.`
    : `${passed ? "ok    " : "FAILED"} ${name}: ${detail}`;
}

export function formatReport(report: Report): string {
  const lines = report.checks.map(formatCheck);
  if (report.facts) lines.push("", ...formatFacts(report.facts), "");
  for (const [id, { choices, blank }] of Object.entries(report.tally)) {
    const totals = [...Object.entries(choices), ["(blank)", blank]].map((total) => total.join(" "));
    lines.push(`Question ${id}: ${totals.join(", ")}`);
  }
  lines.push(...report.misconduct.map((line) => `Misconduct of ${line}`));
  for (const { file, status, reason } of report.receipts ?? []) {
    lines.push(`Receipt ${file}: ${reason ? `INVALID (${reason})` : status}`);
  }
  const counts = `${report.counted_ballot_count} ballots counted, ${report.invalid_ballot_count} of them invalid`;
  lines.push(report.verified ? `VERIFIED: ${report.outcome}, ${counts}` : "NOT VERIFIED");
  return lines.join("\n");
}
