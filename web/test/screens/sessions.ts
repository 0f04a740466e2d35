import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import {
  CAST_BUTTON,
  castBallot,
  clickButton,
  finishSession,
  inspectScreen,
  prepareBallot,
  readScreen,
  scanQrCode,
  waitForText,
} from "../browser/steps";
import { MockBoard } from "../mock/board";
import type { SiteTest } from "../mock/site";

export function registerSessionTests(testSite: SiteTest): void {
  testSite("a reload on the review shows nothing of the previous voter", async (page, site) => {
    await prepareBallot(page, site.getVoter(1));
    await castBallot(page);
    await prepareBallot(page, site.getVoter(2));
    await page.reload();
    await inspectScreen(page, "reloaded", "The answers entered here were not cast");
    assert.doesNotMatch(await readScreen(page), /is saved|Tracking code/);
  });

  testSite("a reload that connects late restores the receipt", async (page, site) => {
    await prepareBallot(page, site.getVoter(1));
    const trackingCode = await castBallot(page);
    const connection = new EventEmitter();
    const connected = once(connection, "connected");
    await page.route(/election\.json/, (route) => connected.then(() => route.fallback()));
    await page.reload();
    const [url] = await Promise.all([
      scanQrCode(page),
      waitForText(page, "Contacting the election").then(() => connection.emit("connected")),
    ]);
    assert.equal(new URLSearchParams(new URL(url).hash).get("tracking"), trackingCode);
  });

  testSite("finishing clears the first letter's tab and the storage", async (page, site) => {
    const [first = "", second = ""] = site.board.getCodes(1);
    await page.goto(`${site.getVoter(1, [first]).url}&lang=en`);
    await waitForText(page, "You also need code 2");
    const secondTab = await page.context().newPage();
    await prepareBallot(secondTab, site.getVoter(1, ["", second]));
    await castBallot(secondTab);
    await finishSession(secondTab);
    await waitForText(page, "This tab was cleared");
    for (const field of await page.getByRole("textbox").all())
      assert.equal(await field.inputValue(), "");
    for (const tab of [page, secondTab])
      assert.equal(await tab.evaluate(() => localStorage.length + sessionStorage.length), 0);
  });

  testSite("finishing clears another tab if the browser denies storage", async (page, site) => {
    await page.context().addInitScript(() => {
      Storage.prototype.setItem = () => {
        throw new DOMException("denied", "SecurityError");
      };
    });
    await page.goto(site.getVoter(1, site.board.getCodes(1).slice(0, 1)).url);
    await waitForText(page, "You also need code 2");
    const secondTab = await page.context().newPage();
    await prepareBallot(secondTab, site.getVoter(1));
    await castBallot(secondTab);
    await finishSession(secondTab);
    await waitForText(page, "This tab was cleared");
    for (const field of await page.getByRole("textbox").all())
      assert.equal(await field.inputValue(), "");
  });

  for (const ending of ["a sign-in in another tab", "the idle timeout"]) {
    testSite(`a letter that waits for a connection expires with ${ending}`, async (page, site) => {
      const connection = new EventEmitter();
      const connected = once(connection, "connected");
      await page.route(/election\.json/, async (route) => {
        await connected;
        await route.fallback();
      });
      await page.goto(site.getVoter(1).url);
      if (ending === "the idle timeout") await page.clock.setSystemTime(Date.now() + 601_000);
      else {
        const secondTab = await page.context().newPage();
        await secondTab.goto(site.getVoter(1).url);
        await clickButton(secondTab, "Continue");
        await waitForText(secondTab, "Question 1");
      }
      connection.emit("connected");
      await waitForText(page, "Enter your voting codes");
      for (const field of await page.getByRole("textbox").all())
        assert.equal(await field.inputValue(), "");
    });
  }

  testSite("a late connection does not restart the idle timeout", async (page, site) => {
    const connection = new EventEmitter();
    const connected = once(connection, "connected");
    await page.route(/election\.json/, (route) => connected.then(() => route.fallback()));
    await page.goto(site.getVoter(1).url);
    await page.clock.setSystemTime(Date.now() + 400_000);
    connection.emit("connected");
    await waitForText(page, "Enter your voting codes");
    assert.equal(await page.getByLabel("Voter number").inputValue(), "1");
    await page.clock.setSystemTime(Date.now() + 601_000);
    await waitForText(page, "after 10 minutes without input");
  });

  testSite(
    "another letter does not prolong the storage of an earlier code",
    async (page, site) => {
      const [first = "", second = ""] = site.board.getCodes(1);
      const startTimeMs = Date.now();
      async function scanLetter(elapsedSeconds: number, codes: string[]): Promise<string> {
        await page.goto("about:blank");
        await page.clock.setFixedTime(startTimeMs + elapsedSeconds * 1000);
        await page.goto(site.getVoter(1, codes).url);
        await waitForText(page, "You also need code");
        return page.getByLabel("Code 1").inputValue();
      }
      await scanLetter(0, [first]);
      await scanLetter(400, [first]);
      assert.equal(await scanLetter(800, ["", second]), first);
      const [cookie] = await page.context().cookies();
      assert.ok(cookie!.expires <= Date.now() / 1000 + 201, "the pad outlasts the first code");
      assert.equal(await scanLetter(1001, ["", "", second]), "");
    },
    new MockBoard(4, { registrars: ["A", "B", "C"].map((name) => ({ name })) }),
  );

  testSite("a reload keeps the letter's language", async (page, site) => {
    await page.goto(`${site.getVoter(1).url}&lang=de`);
    await waitForText(page, "Die Abstimmung endet am");
    await page.reload();
    await waitForText(page, "Die Abstimmung endet am");
    assert.equal(await page.locator("html").getAttribute("lang"), "de");
  });

  testSite("Finish in another tab deletes a reloaded tab's letter language", async (page, site) => {
    await page.goto(`${site.getVoter(1).url}&lang=de`);
    await waitForText(page, "Die Abstimmung endet am");
    await page.reload();
    await page.getByLabel("Code 1").waitFor();
    const secondTab = await page.context().newPage();
    await prepareBallot(secondTab, site.getVoter(1));
    await castBallot(secondTab);
    await finishSession(secondTab);
    await page.waitForFunction(() => !Object.values(sessionStorage).includes("de"));
    await page.reload();
    await page.getByLabel("Code 1").waitFor();
    assert.equal(await page.locator("html").getAttribute("lang"), "en");
  });

  testSite("a repeated tap on the idle warning does not reach the review", async (page, site) => {
    await page.clock.install();
    await prepareBallot(page, site.getVoter(1));
    await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 490_000);
    await page.clock.runFor(2000);
    const { x, y } = (await page.locator(".idle-warning button").boundingBox())!;
    await page.touchscreen.tap(x + 20, y + 20);
    await page.locator(".idle-warning").waitFor({ state: "detached" });
    const isCovered = await page.evaluate(
      (point) => document.elementFromPoint(point.x, point.y)!.matches("body > div:not(#root)"),
      { x: x + 25, y: y + 25 },
    );
    assert.ok(isCovered, "a second tap would reach the screen");
    await page.clock.resume();
  });

  testSite("a key that answers the idle warning does not cast the ballot", async (page, site) => {
    await page.clock.install();
    await prepareBallot(page, site.getVoter(1));
    await page.getByRole("button", { name: CAST_BUTTON }).focus();
    await page.evaluate(() => addEventListener("click", () => (window.name += "x"), true));
    for (const key of ["Enter", "Space"]) {
      await page.clock.fastForward(490_000);
      await page.locator(".idle-warning").waitFor();
      await page.keyboard.down(key);
      await page.locator(".idle-warning").waitFor({ state: "detached" });
      // The key is still down, so this is an automatic repetition and the release.
      await page.keyboard.press(key);
      assert.equal(await page.evaluate(() => window.name), "", key);
    }
    await page.keyboard.press("Space");
    await waitForText(page, "Your ballot is saved");
  });

  testSite("a repeated tap does nothing on the next screen", async (page, site) => {
    await page.setViewportSize({ width: 390, height: 720 });
    await page.clock.install({ time: 0 });
    await page.goto(site.getVoter(1).url);
    await clickButton(page, "Continue");
    await waitForText(page, "Question 1");
    await page.clock.pauseAt(300_000);
    // Every control of the next screen is a candidate for the second tap, whatever the layout.
    await page.evaluate(() =>
      document.querySelector("#root")!.addEventListener("click", () => (window.name += "x")),
    );
    for (const nextText of ["Question 2", "Review your ballot"]) {
      await page.getByRole("radio").first().press("Space");
      const button = page.getByRole("button", { name: "Continue" });
      await button.evaluate((element) => element.scrollIntoView({ block: "nearest" }));
      const { x, y } = (await button.boundingBox())!;
      await page.touchscreen.tap(x + 50, y + 20);
      await waitForText(page, nextText);
      await page.evaluate(() => (window.name = ""));
      await page.clock.runFor(800);
      await page.touchscreen.tap(x + 55, y + 25);
      assert.equal(await page.evaluate(() => window.name), "", "the second tap reached the screen");
      await page.clock.runFor(800);
    }
    await page.clock.resume();
    await castBallot(page);
  });

  testSite("a device that slept past the idle deadline casts nothing", async (page, site) => {
    await prepareBallot(page, site.getVoter(1));
    await page.getByRole("button", { name: CAST_BUTTON }).evaluate((button: HTMLElement) => {
      const wakeTimeMs = Date.now() + 3_600_000;
      Date.now = () => wakeTimeMs;
      button.click();
    });
    await waitForText(
      page,
      "after 10 minutes without input. The answers entered here were not cast",
    );
    assert.equal(site.board.currentBallots.size, 0);
  });

  testSite("Back and the navigation keep the answers", async (page, site) => {
    await prepareBallot(page, site.getVoter(1), ["No", "Neither"]);
    await page.getByRole("button", { name: "Change" }).first().press("Enter");
    await clickButton(page, "Back");
    // A section's heading takes the focus when it appears, so each section is awaited.
    for (const [name, expectedText] of [
      ["Vote", "Review your ballot"],
      ["Watch the count", "Polls are open"],
      ["Vote", "Review your ballot"],
    ] as const) {
      await page.getByRole("link", { name, exact: true }).press("Enter");
      await waitForText(page, expectedText);
    }
    assert.deepEqual(await page.locator(".answers strong").allInnerTexts(), ["No", "Neither"]);
  });

  const variants = {
    "pt-BR": "Uma ponte?",
    "pt-PT": "Ponte?",
    "zh-Hans": "建桥？",
    "zh-Hant": "建橋？",
  };
  testSite(
    "each variant of a language can be shown",
    async (page, site) => {
      const expectedTags = { "zh-TW": "zh-Hant", zh: "zh-Hans", "pt-pt": "pt-PT" } as const;
      for (const [tag, expectedTag] of Object.entries(expectedTags)) {
        await page.goto("about:blank");
        await page.goto(`${site.getVoter(1).url}&lang=${tag}`);
        await clickButton(page, "Continue");
        await waitForText(page, "Question 1");
        assert.equal(await page.locator("h1").innerText(), variants[expectedTag]);
      }
      await page.getByRole("combobox").selectOption("pt-BR");
      await waitForText(page, variants["pt-BR"]);
    },
    new MockBoard(4, {
      questions: [{ id: "bridge", text: variants, choices: [{ id: "yes", text: { en: "Yes" } }] }],
    }),
  );

  const text = { en: "Bridge?", it: `Un ponte?\nhttps://example.org/${"x".repeat(80)}` };
  testSite(
    "a letter selects the questions' language, and a chosen one outlasts the tab",
    async (page, site) => {
      const url = `${site.getVoter(1).url}&lang=it`;
      await page.goto(url);
      await clickButton(page, "Continue");
      await inspectScreen(page, "question-italian", "Un ponte?");
      assert.equal(await page.locator("h1").innerText(), text.it);
      await page.getByRole("combobox").selectOption("de");
      const secondTab = await page.context().newPage();
      await secondTab.goto(url);
      await inspectScreen(secondTab, "sign-in-german", "Die Abstimmung endet am");
      await secondTab.setViewportSize({ width: 320, height: 568 });
      assert.ok(
        await secondTab
          .getByLabel("Code 1")
          .evaluate((field) => field.scrollWidth <= field.clientWidth),
        "a code must fit its field",
      );
      const { height } = (await secondTab.locator("header").boundingBox())!;
      assert.ok(height < 568 / 3, `the header is ${height} px high`);
    },
    new MockBoard(4, {
      questions: [{ id: "bridge", text, choices: [{ id: "yes", text: { en: "Yes", it: "Sì" } }] }],
    }),
  );
}
