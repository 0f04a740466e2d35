/** Exposes races between a test and the page. MIXVOTE_BROWSER_SLOWDOWN names the side to delay. */
import assert from "node:assert/strict";
import type { Page } from "playwright-core";

const SLOWDOWN = process.env.MIXVOTE_BROWSER_SLOWDOWN ?? "";
const CPU_THROTTLING_RATE = 3;
const MAXIMUM_FETCH_DELAY_MS = 400;

assert.ok(
  ["", "page", "test"].includes(SLOWDOWN),
  `MIXVOTE_BROWSER_SLOWDOWN is "${SLOWDOWN}", expected page or test`,
);

/** The delay after each of the test's actions. */
export const ACTION_DELAY_MS = SLOWDOWN === "test" ? 300 : 0;
/** The delay between the press and the release of a click. */
export const CLICK_DELAY_MS = SLOWDOWN === "page" ? 100 : 0;

/** Throttles the CPU of `page`, and delays each request and each response of its profile at random. */
export async function applyPageSlowdown(page: Page): Promise<void> {
  if (SLOWDOWN !== "page") return;
  const debuggerSession = await page.context().newCDPSession(page);
  await debuggerSession.send("Emulation.setCPUThrottlingRate", { rate: CPU_THROTTLING_RATE });
  await page.context().addInitScript((maximumDelayMs) => {
    // Tests replace these later.
    const [fetchNatively, setNativeTimeout, getRandom] = [fetch, setTimeout, Math.random];
    const waitRandomly = () =>
      new Promise((resolve) => setNativeTimeout(resolve, maximumDelayMs * getRandom() ** 2));
    window.fetch = (...parameters) =>
      waitRandomly()
        .then(() => fetchNatively(...parameters))
        .finally(waitRandomly);
  }, MAXIMUM_FETCH_DELAY_MS);
}
