import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { computeTrackingCode, parseReceipt } from "../../src/protocol/receipt";
import {
  assertOnlyBallotIsStored,
  CAST_BUTTON,
  CAST_ROUTE,
  castBallot,
  clickButton,
  inspectScreen,
  prepareBallot,
  pressButton,
  readScreen,
  readValue,
  recordBallots,
  SAVED,
  signIn,
  UNCONFIRMED,
  waitForText,
} from "../browser/steps";
import { PAGE_URL, type Site, type SiteTest } from "../mock/site";

/** Casts voter 1's ballot after `injectFault`, and advances the clock until it is unconfirmed. */
async function castUnderFault(page: Page, site: Site, injectFault: () => void): Promise<void> {
  await page.clock.install();
  await prepareBallot(page, site.getVoter(1));
  injectFault();
  const [request] = await Promise.all([
    page.waitForRequest(CAST_ROUTE),
    clickButton(page, CAST_BUTTON),
  ]);
  // The clock's jump does not wait for the network. This waits for a response or a failure.
  await request.response();
  await page.clock.fastForward(6000);
  await waitForText(page, UNCONFIRMED);
}

/** A request that the page has already issued can reach the mock late, and must be lost too. */
async function restoreNetwork(page: Page, site: Site): Promise<void> {
  await page.evaluate(async () => void (await fetch("election.json")));
  site.network = "working";
}

export function registerSendingTests(testSite: SiteTest): void {
  testSite("the next visitor sees nothing of a ballot that is sent late", async (page, site) => {
    await castUnderFault(page, site, () => (site.network = "losingRequests"));
    await page.goto("about:blank");
    site.network = "working";
    await page.goto(PAGE_URL);
    await inspectScreen(page, "earlier-ballot", "no longer sending a ballot from an earlier visit");
    assert.doesNotMatch(await readScreen(page), /Your ballot|Tracking code/);
    assert.ok(site.board.currentBallots.has(1));
  });

  testSite("after a stopped revote, the codes show which ballot is current", async (page, site) => {
    const receipt = parseReceipt(site.board.election, site.board.castBallot(1));
    await castUnderFault(page, site, () => (site.network = "losingRequests"));
    const fingerprint = await readValue(page, "Ballot fingerprint");
    await clickButton(page, "Stop");
    await restoreNetwork(page, site);
    await signIn(page, site.getVoter(1));
    await inspectScreen(page, "current-ballot", "Your current ballot was saved on");
    assert.match(await readScreen(page), /saved on \d+ Feb 2020, \d+:\d+:12/);
    assert.equal(await readValue(page, "Tracking code"), computeTrackingCode(receipt));
    assert.notEqual(await readValue(page, "Ballot fingerprint"), fingerprint);
  });

  testSite("stopping after a lost response says that the ballot may count", async (page, site) => {
    const ballots = recordBallots(page);
    await castUnderFault(page, site, () => (site.network = "losingResponses"));
    await assertOnlyBallotIsStored(page, ballots);
    await clickButton(page, "Stop");
    await inspectScreen(page, "stopped", "but this ballot may still count");
    const fingerprint = await readValue(page, "Ballot fingerprint");
    site.network = "working";
    await signIn(page, site.getVoter(1));
    await waitForText(page, "You have already voted");
    assert.equal(await readValue(page, "Ballot fingerprint"), fingerprint);
  });

  testSite(
    "sending continues visibly in another section, and through a suspension",
    async (page, site) => {
      await castUnderFault(page, site, () => (site.board.stage = "suspended"));
      await inspectScreen(
        page,
        "unconfirmed-outage",
        "Your connection works, but voting is interrupted",
      );
      await page.getByRole("link", { name: "Watch the count" }).click();
      await waitForText(page, "Voting is suspended");
      await inspectScreen(page, "watch-sending", "This page keeps sending it");
      site.board.stage = "open";
      await page.clock.fastForward(6000);
      await waitForText(page, "The servers have answered about your ballot");
      await page.getByRole("link", { name: "Show its status" }).click();
      await waitForText(page, SAVED);
      await page.clock.fastForward("10:01");
      await waitForText(page, "Enter your codes to see whether a ballot is saved for you");
    },
  );

  testSite("a receipt is not called saved while it cannot be checked", async (page, site) => {
    await page.clock.install();
    await prepareBallot(page, site.getVoter(1));
    await castBallot(page);
    await page.getByRole("link", { name: "Check receipt" }).press("Enter");
    await waitForText(page, "Check your receipt");
    site.board.castBallot(1);
    site.network = "losingRequests";
    await page.getByRole("link", { name: "Vote", exact: true }).click();
    await waitForText(page, "Keep your receipt");
    assert.equal(await page.getByText(SAVED).count(), 0);
    await page.clock.fastForward(25_000);
    await inspectScreen(page, "unchecked", "Could not check this ballot");
    site.network = "working";
    await page.clock.fastForward(6000);
    await waitForText(page, "This ballot was replaced");
  });

  testSite(
    "after the close, the codes show a saved, counted or absent ballot",
    async (page, site) => {
      const receipt = parseReceipt(site.board.election, site.board.castBallot(1));
      site.board.stage = "closed";
      await page.goto(PAGE_URL);
      await inspectScreen(page, "sign-in-closed", "Polls have closed");
      await signIn(page, site.getVoter(2));
      await inspectScreen(page, "no-ballot", "nobody has voted in your name");
      const textsByStage = {
        suspended: "either reopen or close",
        closed: "Check again after the count",
        counted: "Your ballot was counted",
      };
      for (const stage of ["suspended", "closed", "counted"] as const) {
        site.board.stage = stage;
        await signIn(page, site.getVoter(1));
        assert.equal(await readValue(page, "Tracking code"), computeTrackingCode(receipt));
        await waitForText(page, textsByStage[stage]);
      }
    },
  );

  testSite("a sign-in tells an outage from the device's own failure", async (page, site) => {
    await page.clock.install();
    site.board.stallTimeMs = Date.now();
    await page.goto(site.getVoter(1).url);
    await waitForText(page, "Voting is interrupted");
    const textsByNetwork = {
      working: "Your connection works",
      losingRequests: "Check your connection",
    };
    for (const network of ["working", "losingRequests"] as const) {
      site.network = network;
      // A replica is asked again only after the page has handled its first failure.
      const urls = new Set<string>();
      const retry = page.waitForRequest(
        (request) =>
          request.url().includes("/v1/credentials/") && urls.size === urls.add(request.url()).size,
      );
      await pressButton(page, "Continue");
      await retry;
      await page.clock.fastForward(25_000);
      await waitForText(page, textsByNetwork[network]);
    }
  });
}
