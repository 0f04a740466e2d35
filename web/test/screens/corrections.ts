/** Voters who make a mistake, change their mind, or keep a screen open. */
import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import {
  CAST_BUTTON,
  castBallot,
  chooseAnswers,
  clickButton,
  finishSession,
  inspectScreen,
  prepareBallot,
  readScreen,
  readValue,
  SAVED,
  scanQrCode,
  typeCredentials,
  waitForText,
} from "../browser/steps";
import { MockBoard } from "../mock/board";
import { PAGE_URL, type SiteTest } from "../mock/site";

const MINIMUM_CONTROL_HEIGHT_PX = 44;
const MAXIMUM_ROLL_SIZE = 2 ** 26;

function readAnswers(page: Page): Promise<string[]> {
  return page.locator(".answers strong").allInnerTexts();
}

async function testBallot(page: Page): Promise<void> {
  await page.getByText("Optional: test this device").click();
  await clickButton(page, "Test this ballot");
  await waitForText(page, "This ballot has not been cast");
}

async function assertControlsAreLarge(page: Page): Promise<void> {
  const smallControls = await page
    .locator("a, button, select, summary, input:not([type=radio])")
    .filter({ visible: true })
    .evaluateAll(
      (controls, minimumPx) =>
        controls
          .filter((control) => control.getBoundingClientRect().height < minimumPx)
          .map((control) => control.outerHTML),
      MINIMUM_CONTROL_HEIGHT_PX,
    );
  assert.deepEqual(smallControls, []);
}

export function registerCorrectionTests(testSite: SiteTest): void {
  testSite("the notice of an outage ends with the outage", async (page, { board }) => {
    await page.clock.install();
    board.stallTimeMs = Date.now();
    await page.goto(PAGE_URL);
    await waitForText(page, "Voting is interrupted");
    board.stallTimeMs = undefined;
    await page.clock.fastForward(10_000);
    await waitForText(page, "Polls close on");
    assert.doesNotMatch(await readScreen(page), /interrupted/);
  });

  testSite("an open review learns of the close", async (page, site) => {
    await page.clock.install();
    await prepareBallot(page, site.getVoter(1));
    site.board.stage = "closed";
    await page.clock.fastForward(340_000);
    await inspectScreen(page, "review-closed", "Polls have closed");
  });

  testSite("a replayed status of a suspension prevents no cast", async (page, site) => {
    site.board.alterStatus = (status) => ({ ...status, phase: "suspended" });
    await page.goto(site.getVoter(1).url);
    await waitForText(page, "Voting is suspended");
    await clickButton(page, "Continue");
    await chooseAnswers(page, ["Yes", "A tram line"]);
    await waitForText(page, "Review your ballot");
    await waitForText(page, "Voting is suspended");
    await castBallot(page);
  });

  testSite("a reload while offline keeps the ballot that is being sent", async (page, site) => {
    await prepareBallot(page, site.getVoter(1));
    await page.route(/^http/, (route) => route.abort("internetdisconnected"));
    await clickButton(page, CAST_BUTTON);
    await page.getByRole("progressbar").waitFor();
    await assert.rejects(page.reload());
    await page.waitForURL(/^chrome-error/);
    await page.unrouteAll();
    await page.reload();
    await waitForText(page, SAVED);
  });

  testSite(
    "the same code twice is named, and a correction removes the error",
    async (page, { board }) => {
      const [first = "", second = ""] = board.getCodes(1);
      await page.goto(PAGE_URL);
      await typeCredentials(page, 1, [first, first.toLowerCase()]);
      await inspectScreen(page, "repeated-code", "the same code twice");
      await page.getByLabel("Code 2").fill(second);
      await page.locator(".field-error").waitFor({ state: "detached" });
    },
  );

  testSite(
    "the last voter of the largest roll votes, and the next number is not on the roll",
    async (page, { board }) => {
      const codes = board.getCodes(MAXIMUM_ROLL_SIZE - 1);
      await page.goto(PAGE_URL);
      await typeCredentials(page, MAXIMUM_ROLL_SIZE, codes);
      await waitForText(page, "is not on the roll");
      await page.getByLabel("Voter number").fill("67,108,863");
      await clickButton(page, "Continue");
      await chooseAnswers(page, ["Yes", "Neither"]);
      await castBallot(page);
      assert.equal(await readValue(page, "Voter number"), "67108863");
      assert.deepEqual([...board.currentBallots.keys()], [MAXIMUM_ROLL_SIZE - 1]);
      board.alterStatus = (status) => ({
        ...status,
        turnout: { ...status.turnout, voter_count: MAXIMUM_ROLL_SIZE },
      });
      await page.goto(`${PAGE_URL}#page=watch`);
      await inspectScreen(page, "watch-largest-roll", "67,108,864 of 67,108,864");
    },
    new MockBoard(4, { roll: { size: MAXIMUM_ROLL_SIZE } }),
  );

  testSite(
    "Back after a second sign-in leads through the questions to the sign-in",
    async (page, site) => {
      await prepareBallot(page, site.getVoter(1));
      await castBallot(page);
      await finishSession(page);
      await typeCredentials(page, 2, site.board.getCodes(2));
      await chooseAnswers(page, ["Yes", "Neither"]);
      await waitForText(page, "Review your ballot");
      for (const text of ["Question 2 of 2", "Question 1 of 2", "Enter your voting codes"]) {
        await page.goBack();
        await waitForText(page, text);
      }
    },
  );

  testSite("Back from a test announces the new fingerprint", async (page, site) => {
    await prepareBallot(page, site.getVoter(1));
    const fingerprint = await readValue(page, "Ballot fingerprint");
    await testBallot(page);
    await page.goBack();
    await waitForText(page, "Question 2 of 2");
    await clickButton(page, "Continue");
    await waitForText(page, "has a new fingerprint");
    assert.notEqual(await readValue(page, "Ballot fingerprint"), fingerprint);
  });

  testSite("Back discards a change from the review, and Continue keeps it", async (page, site) => {
    await prepareBallot(page, site.getVoter(1), ["Yes", "Neither"]);
    for (const [button, expectedAnswer] of Object.entries({ Back: "Yes", Continue: "No" })) {
      await page.getByRole("button", { name: "Change" }).first().press("Enter");
      await page.getByRole("radio", { name: "No", exact: true }).check();
      await clickButton(page, button);
      await waitForText(page, "Review your ballot");
      assert.deepEqual(await readAnswers(page), [expectedAnswer, "Neither"]);
    }
  });

  testSite(
    "the QR codes of a test and a receipt open in the voter's language",
    async (page, site) => {
      async function scanInFrench(expectedTitle: string): Promise<void> {
        await page.getByRole("combobox").selectOption("fr");
        await page.locator("html[lang=fr]").waitFor();
        const url = await scanQrCode(page);
        await page.getByRole("combobox").selectOption("en");
        const device = await site.openDevice();
        await device.goto(url);
        await waitForText(device, expectedTitle);
        await device.close();
      }
      await prepareBallot(page, site.getVoter(1));
      await testBallot(page);
      await scanInFrench("Ouvrir un bulletin");
      await clickButton(page, "Encrypt again");
      await castBallot(page);
      await scanInFrench("Vérifiez votre reçu");
    },
  );

  testSite(
    "an empty check asks for a code or a file, and controls are 44 px high",
    async (page, site) => {
      await page.goto(`${PAGE_URL}#page=check`);
      await page.getByLabel("Voter number").fill("1");
      await clickButton(page, "Check");
      await waitForText(page, "Enter the tracking code, or choose the receipt file");
      await assertControlsAreLarge(page);
      await page.getByLabel("Tracking code").fill("0");
      await page.locator(".field-error").waitFor({ state: "detached" });
      await prepareBallot(page, site.getVoter(1));
      await page.setViewportSize({ width: 320, height: 568 });
      await assertControlsAreLarge(page);
    },
  );

  testSite(
    "a voter who waits for overloaded replicas is told so, and gets through",
    async (page, site) => {
      await page.clock.install();
      await page.goto(site.getVoter(1).url);
      await page.route(/\/v1\/credentials/, (route) =>
        route.fulfill({
          status: 503,
          json: { error: "overloaded" },
          headers: { "retry-after": "5" },
        }),
      );
      await clickButton(page, "Continue");
      await inspectScreen(page, "sign-in-busy", "The servers are very busy");
      await waitForText(page, "Next attempt in");
      await page.unrouteAll();
      await page.clock.fastForward(15_000);
      await waitForText(page, "Question 1 of 2");
    },
    new MockBoard(1),
  );
}
