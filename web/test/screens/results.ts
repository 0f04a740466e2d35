/** The result and its proofs, as an untrusted source can serve them. */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import type { Result } from "../../src/page/watch/result-proof";
import { downloadFile, inspectScreen, waitForText } from "../browser/steps";
import { MockBoard } from "../mock/board";
import { PAGE_URL, type SiteTest } from "../mock/site";

const QUESTIONS = [
  {
    id: "bridge",
    text: { en: "Build the bridge?" },
    choices: ["yes", "no"].map((id) => ({ id, text: { en: id } })),
  },
];
const PROVEN = "This device has verified that 3 servers";
const UNPROVEN = "came without their proof";

function createResult(yes: number, no: number): Result {
  return {
    outcome: "certified",
    counted_ballot_count: yes + no + 1,
    invalid_ballot_count: 0,
    tally: { bridge: { choices: { yes, no }, blank: 1 } },
  };
}

const RESULT = createResult(20, 10);
const OTHER_RESULT = createResult(10, 20);

function logResults(board: MockBoard, result: Result, count = 3): string[] {
  return Array.from({ length: count }, (_, index) => board.logResult(index, result));
}

/** Returns receipts that a mirror can attach, none of which proves or contradicts the result. */
const USELESS_RECEIPTS: Record<string, (board: MockBoard) => unknown> = {
  "no receipts": () => undefined,
  "malformed receipts": () => [{}, null, "text"],
  "too few results": (board) => logResults(board, RESULT, 2),
  "one false result repeated": (board) => Array(3).fill(board.logResult(0, OTHER_RESULT)),
  "another election's results": () => logResults(new MockBoard(), OTHER_RESULT),
  "other entries": (board) => [1, 2, 3].map((logIndex) => board.appendTick(logIndex)),
};

export function registerResultTests(testSite: SiteTest): void {
  function createBoard(listReceipts: (board: MockBoard) => unknown): MockBoard {
    const board = new MockBoard(4, { questions: QUESTIONS });
    const receipts = listReceipts(board);
    board.alterStatus = (status) => ({ ...status, phase: "finished", result: RESULT });
    board.alterStatusFile = (file) => ({ ...file, outcome_receipts: receipts });
    return board;
  }

  testSite(
    "a static host proves the result while no replica runs",
    async (page, site) => {
      const { board, electionId, replicas } = site;
      site.network = "losingRequests";
      const file = board.alterStatusFile(board.buildStatusFile(0), 0);
      await page.route(/archive/, (route) => route.fulfill({ json: file }));
      const configuration = {
        format_version: 1,
        election_id: electionId,
        replicas,
        manifest: board.manifestText,
        status_urls: [`${PAGE_URL}archive`],
      };
      await page.route(/election\.json/, (route) => route.fulfill({ json: configuration }));
      await page.goto(`${PAGE_URL}#page=watch`);
      await inspectScreen(page, "watch-proven-result", PROVEN);
      const summary = JSON.parse(await readFile(await downloadFile(page, "summary"), "utf8"));
      assert.equal(summary.outcome_receipts.length, 3);
    },
    createBoard((board) => logResults(board, RESULT)),
  );

  for (const [name, listReceipts] of Object.entries(USELESS_RECEIPTS))
    testSite(
      `a result with ${name} is shown as unproven`,
      async (page) => {
        await page.goto(`${PAGE_URL}#page=watch`);
        await waitForText(page, UNPROVEN);
        await waitForText(page, "“yes” has the most votes, ahead by 10");
      },
      createBoard(listReceipts),
    );

  testSite(
    "totals that the certified log contradicts are not shown",
    async (page) => {
      await page.goto(`${PAGE_URL}#page=watch`);
      await waitForText(page, "The servers contradict what they signed");
      assert.equal(await page.locator(".bars").count(), 0);
    },
    createBoard((board) => logResults(board, OTHER_RESULT)),
  );
}
