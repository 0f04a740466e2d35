import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/verifier/report";
import { listSampleNames, loadSample, verifySample } from "./verifier/samples";

const PROOF_CHECK = /\b(ballot|dkg|commitment|posc|shuffle|ccpos)\.[a-z_]+(?=:)/;

/** Keeps the parts of a failure message that the specification fixes. */
function extractReason(failure = "") {
  return {
    check: failure.split(":")[0],
    logIndex: /log entry (\d+)/.exec(failure)?.[1],
    proofCheck: PROOF_CHECK.exec(failure)?.[0],
  };
}

for (const name of listSampleNames()) {
  test(`the second verifier agrees with audit on ${name}`, async () => {
    const sample = loadSample(name);
    const expected = sample.verdict;
    const report = await verifySample(sample);

    assert.deepEqual(
      extractReason(report.failure),
      extractReason(expected.failure),
      `expected: ${expected.failure}\nactual: ${report.failure}`,
    );
    const { broken_rule = "", log_index } = report.checks.at(-1)!;
    assert.equal(broken_rule, extractReason(expected.failure).check);
    assert.equal(log_index?.toString(), extractReason(expected.failure).logIndex);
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
      report.misconduct.map((line) => line.replace(/: log entry \d+:( \S+):.*/, "$1")).sort(),
      expected.misconduct.map(({ trustee, check }) => `${trustee} ${check}`).sort(),
    );
  });
}
