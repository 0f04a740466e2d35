import assert from "node:assert/strict";
import type { Fixture } from "./fixture";
import { decodeBallot } from "../../src/protocol/ballot";
import { computeFingerprint } from "../../src/protocol/challenge";
import { hex } from "../../src/protocol/encoding";
import { runCommand } from "./cluster";
import {
  CAST_BUTTON,
  castBallot,
  checkReceipt,
  chooseAnswers,
  clickButton,
  downloadFile,
  finishSession,
  inspectScreen,
  prepareBallot,
  readStorage,
  readValue,
  recordBallots,
  SAVED,
  scanQrCode,
  typeCredentials,
  waitForText,
} from "./steps";

export function registerVotingTests({ cluster, testInBrowser }: Fixture): void {
  testInBrowser("tells a typing error from a voter who is not on the roll", async (page) => {
    const [first = "", second = ""] = cluster.getVoter(0).codes;
    await page.goto(cluster.url);
    await inspectScreen(page, "sign-in", "Enter your voting codes");
    await typeCredentials(page, 0, [first.slice(1), second]);
    await waitForText(page, "This code has 23 characters");
    await typeCredentials(page, 0, [first, (second.startsWith("A") ? "B" : "A") + second.slice(1)]);
    await inspectScreen(page, "typo", "This code has a typing error");
    await typeCredentials(page, 1, [first, second]);
    await inspectScreen(page, "not-on-roll", "is not on the roll");
    const retypeCode = (code: string) =>
      code.toLowerCase().replaceAll("-", " – ").replaceAll("0", "O").replaceAll("1", "l");
    await typeCredentials(page, 0, [first, second].map(retypeCode));
    await waitForText(page, "Question 1 of 2");
  });

  testInBrowser("disables text correction, and the language menu's native style", async (page) => {
    await page.goto(cluster.url);
    const expectedAttributes = {
      autocomplete: "off",
      autocorrect: "off",
      autocapitalize: "off",
      spellcheck: "false",
    };
    for (const [name, expectedValue] of Object.entries(expectedAttributes))
      assert.equal(await page.getByLabel("Code 1").getAttribute(name), expectedValue, name);
    assert.equal(
      await page.getByRole("combobox").evaluate((menu) => getComputedStyle(menu).appearance),
      "none",
    );
  });

  /** Returns the link in one registrar's letter. */
  function buildLetterLink(voter: number, registrarIndex: number): string {
    const codeParameters =
      "&code=".repeat(registrarIndex + 1) + cluster.getVoter(voter).codes[registrarIndex];
    return `${cluster.url}#election=${cluster.electionId}&voter=${voter}${codeParameters}`;
  }

  testInBrowser("combines two letters that open in separate tabs", async (page) => {
    await page.goto(buildLetterLink(0, 1));
    await inspectScreen(page, "first-letter", "You also need code 1. Scan the QR code of letter 1");
    const secondTab = await page.context().newPage();
    await page.goto("about:blank");
    await secondTab.goto(buildLetterLink(0, 0));
    await waitForText(secondTab, "Enter your voting codes");
    assert.deepEqual(await readStorage(secondTab), []);
    await clickButton(secondTab, "Continue");
    await waitForText(secondTab, "Question 1 of 2");
  });

  testInBrowser("cannot read a scanned code after its cookie has expired", async (page) => {
    await page.goto(buildLetterLink(0, 0));
    await waitForText(page, "You also need code 2");
    const cookies = await page.context().cookies();
    const storedText = await page.evaluate(() => JSON.stringify(localStorage) + document.cookie);
    assert.ok(!storedText.includes(cluster.getVoter(0).codes[0]!));
    assert.equal(cookies.length, 1);
    const remainingSeconds = cookies[0]!.expires - Date.now() / 1000;
    assert.ok(remainingSeconds > 0 && remainingSeconds <= 600);
    await page.goto("about:blank");
    await page.context().clearCookies();
    await page.goto(buildLetterLink(0, 1));
    await waitForText(page, "You also need code 1");
  });

  testInBrowser("keeps a scanned code only for its voter, and only briefly", async (page) => {
    await page.goto(buildLetterLink(1, 0));
    await waitForText(page, "You also need code 2");
    await page.goto(buildLetterLink(0, 1));
    await waitForText(page, "You also need code 1");
    await page.getByLabel("Code 1").fill(cluster.getVoter(0).codes[0]!);
    await clickButton(page, "Continue");
    await waitForText(page, "Question 1 of 2");
    assert.deepEqual(await readStorage(page), []);

    await page.goto(buildLetterLink(0, 0));
    await waitForText(page, "You also need code 2");
    await page.clock.setFixedTime(Date.now() + 11 * 60_000);
    await page.reload();
    await waitForText(page, "Enter your voting codes");
    assert.deepEqual(await readStorage(page), []);
  });

  testInBrowser("casts one ballot on a double click, and leaves nothing behind", async (page) => {
    const ballots = recordBallots(page);
    await page.goto(cluster.getVoter(0).url);
    await clickButton(page, "Continue");
    await waitForText(page, "Question 1 of 2");
    assert.doesNotMatch(page.url(), /code|voter/);
    await clickButton(page, "Continue");
    await inspectScreen(page, "no-answer", "Select an answer");
    await chooseAnswers(page, ["Yes", "A tram line"]);
    await page.goBack();
    await inspectScreen(page, "question", "Question 2 of 2");
    await chooseAnswers(page, ["Blank"]);
    await inspectScreen(page, "review", "Review your ballot");
    assert.deepEqual(await page.locator(".answers strong").allInnerTexts(), ["Yes", "Blank"]);
    assert.deepEqual(await readStorage(page), []);
    await page.getByRole("button", { name: CAST_BUTTON }).dblclick();
    await inspectScreen(page, "receipt", SAVED);
    await page.emulateMedia({ media: "print" });
    await inspectScreen(page, "receipt-print", "Tracking code");
    await page.emulateMedia({ media: "screen" });
    await page.reload();
    await waitForText(page, SAVED);
    const trackingUrl = await scanQrCode(page);
    await finishSession(page);
    await page.goBack();
    assert.equal(await page.getByLabel("Code 1").inputValue(), "");
    assert.deepEqual(await readStorage(page), []);
    assert.equal(ballots.size, 1);

    const output = await runCommand([
      "receipt",
      "check",
      trackingUrl,
      `--election-id=${cluster.electionId}`,
      `--replica=${cluster.board.replicas.urls.join()}`,
    ]);
    assert.match(output, /of voter 0 is saved/);
    await page.goto(trackingUrl);
    await inspectScreen(page, "check", "Check your receipt");
    await page.getByLabel("Voter number").fill("0");
    await clickButton(page, "Check");
    await inspectScreen(page, "check-saved", "It is your current ballot");
  });

  testInBrowser(
    "reports an earlier receipt as replaced, and refuses another voter's",
    async (page) => {
      await prepareBallot(page, cluster.getVoter(1));
      await castBallot(page);
      const file = await downloadFile(page, "Download receipt");
      await prepareBallot(page, cluster.getVoter(1), ["No", "Neither"]);
      await inspectScreen(page, "revote", "it replaces your earlier ballot");
      const code = await castBallot(page);
      await checkReceipt(page, 1, { file });
      await inspectScreen(page, "check-replaced", "This ballot was replaced");
      await checkReceipt(page, 1, { code });
      await waitForText(page, "It is your current ballot");
      await checkReceipt(page, 0, { code });
      await waitForText(page, "belongs to another voter number");
    },
  );

  testInBrowser("opens a challenged ciphertext elsewhere, and casts a fresh one", async (page) => {
    const ballots = recordBallots(page);
    await prepareBallot(page, cluster.getVoter(2), ["No", "Blank"]);
    const fingerprint = await readValue(page, "Ballot fingerprint");
    await page.getByText("Optional: test this device").click();
    await clickButton(page, "Test this ballot");
    await inspectScreen(page, "challenge", "This ballot has not been cast");

    const secondPage = await page.context().newPage();
    await secondPage.goto(await scanQrCode(page));
    await inspectScreen(secondPage, "opening-form", "Open a test ballot");
    await clickButton(secondPage, "Continue");
    await inspectScreen(secondPage, "opening", fingerprint);
    assert.deepEqual(await secondPage.locator(".answers strong").allInnerTexts(), ["No", "Blank"]);
    await secondPage.close();
    for (const input of [await readValue(page, "Test code"), await scanQrCode(page)]) {
      const output = await runCommand(
        [
          "challenge",
          "--json",
          `--election-id=${cluster.electionId}`,
          `--replica=${cluster.board.replicas.urls.join()}`,
        ],
        input,
      );
      assert.deepEqual(JSON.parse(output), {
        fingerprint,
        answers: [{ question: "bridge", choice: "no" }, { question: "transit" }],
      });
    }

    await clickButton(page, "Encrypt again");
    await waitForText(page, "Review your ballot");
    const freshFingerprint = await readValue(page, "Ballot fingerprint");
    assert.notEqual(freshFingerprint, fingerprint);
    await castBallot(page);
    assert.deepEqual(
      [...ballots].map((entry) =>
        computeFingerprint(cluster.board.election, decodeBallot(hex.decode(entry)).ciphertext),
      ),
      [freshFingerprint],
    );
  });

  testInBrowser("votes with the keyboard alone, on a CPU slowed 4 times", async (page) => {
    await page.goto(cluster.getVoter(3).url);
    const debuggerSession = await page.context().newCDPSession(page);
    await debuggerSession.send("Emulation.setCPUThrottlingRate", { rate: 4 });
    const keysByHeading = {
      "Enter your voting codes": "Tab Enter",
      footbridge: "Tab Space Enter",
      hospital: "Tab ArrowDown Enter",
      "Review your ballot": "Tab Tab Tab Enter",
    };
    for (const [heading, keys] of Object.entries(keysByHeading)) {
      await page.locator("h1:focus", { hasText: heading }).waitFor();
      for (const key of keys.split(" ")) await page.keyboard.press(key);
    }
    await waitForText(page, SAVED);
    const durations = await page.evaluate(() =>
      performance
        .getEntriesByType("measure")
        .map(({ name, duration }) => `${name} ${duration.toFixed()} ms`),
    );
    console.log(`ballot with the CPU slowed 4 times: ${durations.join(", ")}`);
  });

  testInBrowser("shows the page and the questions in German and French", async (page) => {
    await prepareBallot(page, cluster.getVoter(3));
    await page.getByRole("combobox").selectOption("de");
    await inspectScreen(page, "review-german", "Eine Tramlinie");
    await waitForText(page, "Kontrollieren Sie Ihre Stimme");
    await page.getByRole("combobox").selectOption("fr");
    await inspectScreen(page, "review-french", "Une ligne de tram");
    // The manifest's texts change at once, and the page's own once their part has loaded.
    await waitForText(page, "Relisez votre bulletin");
    assert.equal(await page.locator("html").getAttribute("lang"), "fr");
  });

  testInBrowser("clears an abandoned session after a warning", async (page) => {
    await page.clock.install();
    await prepareBallot(page, cluster.getVoter(3));
    await page.clock.fastForward("08:01");
    await waitForText(page, "Are you still there?");
    await page.clock.fastForward("02:00");
    assert.equal(await page.getByLabel("Code 1").inputValue(), "");
  });
}
