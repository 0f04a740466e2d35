import assert from "node:assert/strict";
import { test } from "node:test";
import { type CheckResult, formatReport } from "../src/verifier/report";
import { listSampleNames, loadSample, verifySample } from "./verifier/samples";

const DETAIL_CHECK =
  /\b((ballot|dkg|commitment|posc|shuffle|ccpos|reissue|proof|input|output|zero|product|base|list)\.[a-z_]+|[a-z]+\.signature)(?=:)/;

/** Keeps the parts of the last check that the specification fixes. */
function extractReason(checks: CheckResult[]) {
  const { name, passed, detail, broken_rule, log_index, entry_type, author } = checks.at(-1)!;
  return {
    name,
    broken_rule,
    log_index,
    entry_type,
    author,
    detail: passed || name === "result" ? detail : DETAIL_CHECK.exec(detail)?.[0],
    trustees: detail.match(/\[(mixer|replica) .*?\]/g),
  };
}

for (const name of listSampleNames()) {
  test(`the second verifier agrees with audit on ${name}`, async () => {
    const sample = loadSample(name);
    const expected = sample.verdict;
    const report = await verifySample(sample);

    assert.deepEqual(
      extractReason(report.checks),
      extractReason(expected.checks),
      `expected: ${expected.failure}\nactual: ${report.failure}`,
    );
    assert.equal(report.verified, expected.verified);
    assert.deepEqual(JSON.parse(JSON.stringify(report)).facts, expected.facts);
    assert.ok(formatReport(report).includes(expected.fact_lines.join("\n")), formatReport(report));
    assert.equal(report.outcome, expected.outcome ?? "unverified");
    assert.equal(report.counted_ballot_count, expected.tally?.counted_ballot_count ?? 0);
    assert.equal(report.invalid_ballot_count, expected.tally?.invalid_ballot_count ?? 0);
    assert.deepEqual(
      Object.values(report.tally).map(({ choices, blank }) => ({
        choice_counts: Object.values(choices),
        blank_count: blank,
      })),
      expected.tally?.questions ?? [],
    );
    assert.deepEqual(
      report.accepted_shuffles.map(({ role, index }) => `${role} ${index}`),
      expected.accepted_shuffles,
    );
    assert.deepEqual(
      report.misconduct.map((line) => line.replace(/: log entry \d+:( \S+):.*/, "$1")),
      expected.misconduct.map(({ trustee, check }) => `${trustee} ${check}`),
    );
  });
}
