import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { startCluster } from "./cluster";
import { ACTION_DELAY_MS, applyPageSlowdown } from "./slowdown";
import { VIEWPORTS } from "./steps";

export const STEP_TIMEOUT_MS = 60_000;

export type Fixture = Awaited<ReturnType<typeof startFixture>>;

export async function startFixture() {
  const testInBrowser = await startBrowser();
  const cluster = await startCluster();
  after(() => cluster.stopNodes());
  return { cluster, testInBrowser };
}

export async function startBrowser() {
  assert.ok(process.env.MIXVOTE_CHROMIUM, "MIXVOTE_CHROMIUM must name the Chromium executable");
  const browser = await chromium.launch({
    executablePath: process.env.MIXVOTE_CHROMIUM,
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
    slowMo: ACTION_DELAY_MS,
  });
  after(() => browser.close());

  /** Registers a test with a fresh browser profile. It fails on any uncaught error of the page. */
  function testInBrowser(name: string, run: (page: Page) => Promise<void>): void {
    void test(name, async () => {
      const context = await browser.newContext({
        viewport: VIEWPORTS.phone,
        locale: "en-GB",
        hasTouch: true,
      });
      const errors: Error[] = [];
      context.setDefaultTimeout(STEP_TIMEOUT_MS);
      context.on("weberror", (event) => errors.push(event.error()));
      const page = await context.newPage();
      try {
        await applyPageSlowdown(page);
        await run(page);
        assert.deepEqual(errors, []);
      } finally {
        await page.unrouteAll({ behavior: "ignoreErrors" });
        await context.close();
      }
    });
  }

  return testInBrowser;
}
