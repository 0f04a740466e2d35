/** The screens that a healthy election rarely shows, in Chromium against a mock board. */
import { describe } from "node:test";
import { startBrowser } from "./browser/fixture";
import { serveSite, type SiteTest } from "./mock/site";
import { registerCheckingTests } from "./screens/checking";
import { registerCorrectionTests } from "./screens/corrections";
import { registerOrderTests } from "./screens/orders";
import { registerPartTests } from "./screens/parts";
import { registerResultTests } from "./screens/results";
import { registerSendingTests } from "./screens/sending";
import { registerSessionTests } from "./screens/sessions";
import { registerWatchingTests } from "./screens/watching";

void describe("voting page with a mock board", async () => {
  const testInBrowser = await startBrowser();
  const testSite: SiteTest = (name, run, board) =>
    testInBrowser(name, async (page) => run(page, await serveSite(page, board)));
  registerSessionTests(testSite);
  registerSendingTests(testSite);
  registerCheckingTests(testSite);
  registerWatchingTests(testSite);
  registerCorrectionTests(testSite);
  registerOrderTests(testSite);
  registerResultTests(testSite);
  registerPartTests(testSite);
});
