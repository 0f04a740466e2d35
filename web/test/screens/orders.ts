/** Revocations, embargoes and cancellations. */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { parseReceipt } from "../../src/protocol/receipt";
import {
  CAST_BUTTON,
  clickButton,
  downloadFile,
  inspectScreen,
  prepareBallot,
  readScreen,
  waitForText,
} from "../browser/steps";
import { CANCELLATION_REASON } from "../mock/board";
import { PAGE_URL, type SiteTest } from "../mock/site";

const WATCH_URL = `${PAGE_URL}#page=watch`;

export function registerOrderTests(testSite: SiteTest): void {
  testSite("a revoked voter sees the time, the reason and a receipt", async (page, site) => {
    const { board } = site;
    await prepareBallot(page, site.getVoter(1));
    board.revokeCredential(1, "paper");
    board.revokeCredential(2, "ineligible");
    await clickButton(page, CAST_BUTTON);
    await waitForText(page, "has revoked these codes");
    for (const [rollIndex, reason] of [
      [1, "you vote on paper"],
      [2, "you are not entitled"],
    ] as const) {
      await page.goto(site.getVoter(rollIndex).url);
      await clickButton(page, "Continue");
      await inspectScreen(page, `revoked-${rollIndex}`, reason);
      assert.match(await readScreen(page), /On \d+ Feb 2020, \d+:\d+:12/);
      const text = await readFile(await downloadFile(page, "Download receipt"), "utf8");
      assert.equal(
        parseReceipt(board.election, text).logIndex,
        board.revocations.get(rollIndex)!.logIndex,
      );
    }
  });

  testSite(
    "a cancellation is shown to voters and watchers, with its reason as text",
    async (page, site) => {
      site.board.castBallot(1);
      site.board.stage = "cancelled";
      for (const [rollIndex, text] of [
        [1, "Saved, but the election was cancelled"],
        [2, "none can be cast"],
      ] as const) {
        await page.goto(site.getVoter(rollIndex).url);
        await waitForText(page, CANCELLATION_REASON);
        await clickButton(page, "Continue");
        await inspectScreen(page, `cancelled-${rollIndex}`, text);
      }
      await page.goto(WATCH_URL);
      await waitForText(page, "Turnout");
      await inspectScreen(page, "watch-cancelled", CANCELLATION_REASON);
      assert.equal(await page.locator("h1").innerText(), "The election was cancelled");
      assert.doesNotMatch(await readScreen(page), /Too few|most votes/);
    },
  );

  testSite("both pages state a postponement, and only that", async (page, { board }) => {
    await page.goto(PAGE_URL);
    await waitForText(page, "Polls close on");
    assert.doesNotMatch(await readScreen(page), /postponed/);
    board.alterStatus = (status) => ({ ...status, close_time_ms: status.close_time_ms + 60_000 });
    await page.reload();
    await inspectScreen(page, "sign-in-postponed", "The polling times were postponed");
    await page.goto(WATCH_URL);
    await waitForText(page, "What happens next");
    await waitForText(page, "The polling times were postponed");
  });

  testSite(
    "the public page shows the end of an embargo, and the roll's changes",
    async (page, { board }) => {
      board.alterStatus = (status) => ({
        ...status,
        phase: "embargoed",
        embargo_time_ms: Date.UTC(2099, 5, 15, 12),
        roll_changes: { reissue_count: 3, paper_count: 2, ineligible_count: 1 },
      });
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-embargo", "No ballot is decrypted before");
      assert.match(
        await readScreen(page),
        /before 1\d Jun 2099.*replaced: 3\..*paper: 2\..*entitled: 1\./s,
      );
    },
  );
}
