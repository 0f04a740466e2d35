import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { computeHash } from "../src/protocol/encoding";
import { openSource } from "../src/verifier/board/source";
import type { Report } from "../src/verifier/report";
import { CURRENT_THREAD_RUNNER } from "../src/verifier/threads/tasks";
import { verifyBoard } from "../src/verifier/verify-board";

const CHEATERS = { cheating: ["mixer 0", "mixer 3", "mixer 4", "replica 1"], stalling: [] };
const TALLIES = {
  "0.1.0": { yes: 6, no: 4 },
  "194d8c7": { yes: 6, no: 4 },
  "240f5e81": { yes: 6, no: 4 },
  "240f5e81-binding": { yes: 7, no: 3 },
  "0.3.0": { yes: 6, no: 4 },
};

/** Returns a directory with a copy of the fixture, which is deleted after the test. */
function extractFixture(context: TestContext, release: string): string {
  const directory = mkdtempSync(`${tmpdir()}/mixvote-fixture-`);
  context.after(() => rmSync(directory, { recursive: true }));
  execFileSync("tar", ["-xzf", `../fixtures/${release}/election.tar.gz`, "-C", directory]);
  return directory;
}

/** Requires that the archive verifies, and returns its report as it is printed. */
async function verifyArchive(directory: string): Promise<Report> {
  const report = await verifyBoard({
    source: openSource(directory),
    electionId: computeHash(readFileSync(`${directory}/manifest.json`)),
    runner: CURRENT_THREAD_RUNNER,
    reportProgress() {},
  });
  assert.equal(report.verified, true, report.failure);
  return JSON.parse(JSON.stringify(report));
}

for (const [name, expectedCheaters] of Object.entries(CHEATERS)) {
  test(`the archive "${name}" of release 0.1.0 verifies`, async (context) => {
    const directory = extractFixture(context, "0.1.0-faults");
    const expected = JSON.parse(readFileSync(`${directory}/${name}.json`, "utf8"));

    const report = await verifyArchive(`${directory}/${name}`);

    assert.deepEqual(report.tally, expected.tally);
    assert.deepEqual(report.accepted_shuffles, expected.accepted_shuffles);
    assert.deepEqual(
      new Set(report.misconduct.map((line) => line.split(":")[0])),
      new Set(expectedCheaters),
    );
  });
}

for (const [release, choices] of Object.entries(TALLIES)) {
  test(`the archive of the fixture ${release} gives its tally`, async (context) => {
    const report = await verifyArchive(`${extractFixture(context, release)}/auditor/archive`);

    assert.deepEqual(report.tally, { bridge: { choices, blank: 1 } });
    assert.deepEqual(report.misconduct, []);
  });
}

for (const prefix of ["", "cancelled-"]) {
  test(`the ${prefix}archive of release 0.3.0 gives its stored report`, async (context) => {
    const path = `${extractFixture(context, "0.3.0")}/auditor/${prefix}`;
    const expected = JSON.parse(readFileSync(`${path}report.json`, "utf8"));

    const report = await verifyArchive(`${path}archive`);

    for (const key of ["outcome", "tally", "accepted_shuffles", "facts"] as const) {
      assert.deepEqual(report[key], expected[key], key);
    }
  });
}
