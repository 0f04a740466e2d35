import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { computeHash } from "../src/protocol/encoding";
import { openSource } from "../src/verifier/board/source";
import { CURRENT_THREAD_RUNNER } from "../src/verifier/threads/tasks";
import { verifyBoard } from "../src/verifier/verify-board";

const CHEATERS = { cheating: ["mixer 0", "mixer 3", "mixer 4", "replica 1"], stalling: [] };

for (const [name, expectedCheaters] of Object.entries(CHEATERS)) {
  test(`the archive "${name}" of release 0.1.0 verifies`, async (context) => {
    const directory = mkdtempSync(`${tmpdir()}/mixvote-fixture-`);
    context.after(() => rmSync(directory, { recursive: true }));
    execFileSync("tar", ["-xzf", "../fixtures/0.1.0-faults/election.tar.gz", "-C", directory]);
    const expected = JSON.parse(readFileSync(`${directory}/${name}.json`, "utf8"));

    const report = await verifyBoard({
      source: openSource(`${directory}/${name}`),
      electionId: computeHash(readFileSync(`${directory}/${name}/manifest.json`)),
      runner: CURRENT_THREAD_RUNNER,
      reportProgress() {},
    });

    assert.equal(report.verified, true, report.failure);
    assert.deepEqual(JSON.parse(JSON.stringify(report.tally)), expected.tally);
    assert.deepEqual(report.accepted_shuffles, expected.accepted_shuffles);
    assert.deepEqual(
      new Set(report.misconduct.map((line) => line.split(":")[0])),
      new Set(expectedCheaters),
    );
  });
}
