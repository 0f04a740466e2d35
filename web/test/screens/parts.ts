/** The parts that the page loads on demand. */
import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { castBallot, clickButton, prepareBallot, waitForText } from "../browser/steps";
import { COMPRESSED_CORE_PAGE, PAGE_URL, type SiteTest } from "../mock/site";

const PART_ROUTE = /\/parts\//;
const PART_ERROR = "This part of the page could not be loaded";

function recordPartNames(page: Page): string[] {
  const names: string[] = [];
  page.on("request", (request) => names.push(...request.url().split(PART_ROUTE).slice(1)));
  return names;
}

export function registerPartTests(testSite: SiteTest): void {
  testSite("a voter casts with 45 KB, and another language adds one part", async (page, site) => {
    const names = recordPartNames(page);
    await prepareBallot(page, site.getVoter(1));
    await castBallot(page);
    assert.ok(COMPRESSED_CORE_PAGE.length <= 45_000, `${COMPRESSED_CORE_PAGE.length} bytes`);
    assert.deepEqual(names, []);
    await page.getByRole("combobox").selectOption("de");
    await waitForText(page, "Ihre Stimme ist gespeichert");
    assert.deepEqual(names, ["german"]);
  });

  testSite("a part that the host has altered does not run", async (page) => {
    await page.route(PART_ROUTE, (route) => route.fulfill({ body: "self.hasRun = true" }), {
      times: 1,
    });
    await page.goto(`${PAGE_URL}#page=watch`);
    await waitForText(page, PART_ERROR);
    assert.equal(await page.evaluate(() => "hasRun" in window), false);
    await clickButton(page, "Try again");
    await waitForText(page, "Polls are open");
  });

  testSite("a voter casts and tests a ballot while no part loads", async (page, site) => {
    await page.route(PART_ROUTE, (route) => route.abort());
    await prepareBallot(page, { url: `${site.getVoter(1).url}&lang=fr` }, ["Oui", "Blank"]);
    await page.getByText("test this device first").click();
    await clickButton(page, "Test this ballot");
    await waitForText(page, PART_ERROR);
    await waitForText(page, "Test code");
    await clickButton(page, "Encrypt again");
    await castBallot(page);
    assert.equal(await page.locator("html").getAttribute("lang"), "en");
    await page.unroute(PART_ROUTE);
    await page.locator("html[lang=fr]").waitFor();
  });
}
