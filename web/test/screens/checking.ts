import assert from "node:assert/strict";
import { pathToFileURL } from "node:url";
import { formatOpening } from "../../src/protocol/challenge";
import { computeTrackingCode, parseReceipt } from "../../src/protocol/receipt";
import {
  castBallot,
  clickButton,
  inspectScreen,
  prepareBallot,
  readScreen,
  readValue,
  scanQrCode,
  waitForText,
} from "../browser/steps";
import { BUNDLE_FILE, PAGE_URL, type SiteTest } from "../mock/site";

export function registerCheckingTests(testSite: SiteTest): void {
  testSite(
    "the receipt check has one source, and first suspects the number",
    async (page, { board }) => {
      const file = {
        name: "receipt.txt",
        mimeType: "text/plain",
        buffer: Buffer.from(board.castBallot(1)),
      };
      const code = computeTrackingCode(parseReceipt(board.election, board.castBallot(1)));
      const codeField = page.getByLabel("Tracking code");
      const fileField = page.getByLabel("receipt file");
      await page.goto(`${PAGE_URL}#page=check&tracking=zzz`);
      await fileField.setInputFiles(file);
      assert.equal(await codeField.inputValue(), "");
      await inspectScreen(page, "check-file", "Remove file");
      await clickButton(page, "Remove file");
      assert.equal(await fileField.inputValue(), "");

      await fileField.setInputFiles(file);
      await codeField.fill(`${PAGE_URL}#page=check&tracking=${code}`);
      assert.equal(await fileField.inputValue(), "");
      await page.getByLabel("Voter number").fill("2");
      await clickButton(page, "Check");
      assert.match(await page.locator(".field-error").innerText(), /^Check the number/);
      await page.getByLabel("Voter number").fill("1");
      await clickButton(page, "Check");
      await waitForText(page, "It is your current ballot");
    },
  );

  testSite("only a test code without a typing error raises an alarm", async (page, { board }) => {
    const code = formatOpening(board.election, { randomness: 5n, answers: [9, 0] });
    await page.goto(`${PAGE_URL}#page=test&opening=${code.replace("0000", "0A00")}`);
    await clickButton(page, "Continue");
    await waitForText(page, "This code has a typing error");
    assert.doesNotMatch(await readScreen(page), /election office/);
    await page.getByLabel("Test code").fill(code.toLowerCase());
    await clickButton(page, "Continue");
    await waitForText(page, "Do not vote on the first device");
  });

  testSite("a local copy's QR codes lead to no host", async (page, site) => {
    const fragment = `${new URL(site.getVoter(1).url).hash}&replica=${site.replicas.join("&replica=")}`;
    await prepareBallot(page, { url: pathToFileURL(BUNDLE_FILE).href + fragment });
    await page.getByText("Optional: test this device").click();
    await clickButton(page, "Test this ballot");
    assert.equal(await scanQrCode(page), await readValue(page, "Test code"));
    await clickButton(page, "Encrypt again");
    const trackingCode = await castBallot(page);
    assert.equal(await scanQrCode(page), trackingCode);
  });

  testSite("without storage, the codes recover a discarded receipt", async (page, site) => {
    await page.addInitScript(() => {
      Storage.prototype.setItem = () => {
        throw new DOMException("storage is denied", "SecurityError");
      };
    });
    await page.goto(site.getVoter(1, site.board.getCodes(1).with(0, "")).url);
    await waitForText(page, "this browser cannot combine letters: type the code");
    await prepareBallot(page, site.getVoter(1));
    const trackingCode = await castBallot(page);
    await page.goto("about:blank");
    await page.goto(site.getVoter(1).url);
    await clickButton(page, "Continue");
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await clickButton(page, "Copy tracking code");
    await waitForText(page, "Copied");
    assert.equal(await page.evaluate(() => navigator.clipboard.readText()), trackingCode);
  });
}
