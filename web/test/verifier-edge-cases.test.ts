import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/verifier/report";
import { COURT_ORDER_CASES } from "./verifier/court-order-cases";
import { EDGE_CASES } from "./verifier/edge-cases";
import { ElectionBuilder } from "./verifier/election-builder";
import { verifyFiles } from "./verifier/samples";
import { SHUFFLE_FORMAT_CASES } from "./verifier/shuffle-format-cases";

for (const { name, expected, expectedText, appendEntries, ...options } of [
  ...EDGE_CASES,
  ...SHUFFLE_FORMAT_CASES,
  ...COURT_ORDER_CASES,
]) {
  test(name, async () => {
    const board = new ElectionBuilder(options);
    appendEntries?.(board);
    const report = await verifyFiles(board.finishArchive(), board.election.id);
    assert.match(report.failure ?? ["verified", ...report.misconduct].join(" "), expected);
    if (expectedText) assert.match(formatReport(report), expectedText);
  });
}
