/** A language that the manifest adds, in Chromium against a mock board. */
import assert from "node:assert/strict";
import { describe } from "node:test";
import { ENGLISH } from "../src/page/text/english";
import { startBrowser } from "./browser/fixture";
import { clickButton, waitForText } from "./browser/steps";
import { MockBoard } from "./mock/board";
import { PAGE_URL, serveSite } from "./mock/site";

const MANIFEST_KEYS = {
  questions: [
    {
      id: "bridge",
      text: { ar: "هل نبني الجسر؟", en: "Build the bridge?" },
      explanation: { ar: "<b>التكلفة</b>", en: "The cost" },
      choices: [{ id: "yes", text: { ar: "نعم", en: "Yes" } }],
    },
  ],
  presentation: {
    helpline: { ar: "الهاتف 0800 12 34 من 8:00", en: "Telephone 0800 12 34" },
    translations: {
      ar: Object.fromEntries(
        Object.entries(ENGLISH)
          .filter(([key]) => key !== "back")
          .map(([key, text]) => [`page.${key}`, `عربي ${text}`]),
      ),
    },
  },
};

void describe("voting page with a translation", async () => {
  const testInBrowser = await startBrowser();

  testInBrowser("casts a ballot from right to left", async (page) => {
    const site = await serveSite(page, new MockBoard(4, MANIFEST_KEYS));
    await page.goto(`${PAGE_URL}#election=${site.electionId}&lang=ar`);
    await page.getByLabel("عربي Voter number").fill("٣");
    for (const [index, code] of site.board.getCodes(3).entries())
      await page.locator(`#code-${index}`).fill(code);
    const readDirection = (selector: string) =>
      page.locator(selector).evaluate((element) => getComputedStyle(element).direction);
    assert.deepEqual([await readDirection("main"), await readDirection("#code-0")], ["rtl", "ltr"]);
    await clickButton(page, "عربي Continue");

    await waitForText(page, "<b>التكلفة</b>");
    await page.getByRole("button", { name: "Back", exact: true }).waitFor();
    assert.match(
      await page.locator(".helpline").innerText(),
      /\u20660800 12 34\u2069 من \u20668:00\u2069$/,
    );
    await page.getByLabel("نعم").check();
    await clickButton(page, "عربي Continue");
    await clickButton(page, "عربي Cast my ballot");
    await waitForText(page, "عربي Your ballot is saved");
    assert.deepEqual([...site.board.currentBallots.keys()], [3]);

    await page.locator("nav a").last().click();
    assert.equal(await readDirection(".turnout-chart"), "ltr");
    await page.getByRole("combobox").selectOption("en");
    await waitForText(page, "Telephone");
    assert.equal(await readDirection("main"), "ltr");
  });
});
