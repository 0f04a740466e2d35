/** What a user does on the page. */
import assert from "node:assert/strict";
import axe from "axe-core";
import decodeQrCode from "jsqr";
import type { Page } from "playwright-core";
import type { SampleVoter } from "./cluster";
import { CLICK_DELAY_MS } from "./slowdown";

export const VIEWPORTS = {
  desktop: { width: 1200, height: 800 },
  phone: { width: 375, height: 740 },
};
export const CAST_ROUTE = /\/v1\/ballots\?/;
export const CAST_BUTTON = /Cast my ballot|Replace my earlier ballot/;
export const SAVED = "Your ballot is saved";
export const UNCONFIRMED = "Not saved yet, may still count";

/** The pointer then moves away, so that the next click is no repeated one. */
export async function clickButton(page: Page, name: string | RegExp): Promise<void> {
  await page.getByRole("button", { name }).click({ delay: CLICK_DELAY_MS });
  await page.mouse.move(0, 0);
}

/** A click is lost if a response moves the button between the press and the release. A key is not. */
export function pressButton(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name }).press("Enter");
}

/** Opens a letter's link and submits its codes, above which a notice may appear at any time. */
export async function signIn(page: Page, { url }: Pick<SampleVoter, "url">): Promise<void> {
  await page.goto(url);
  // Within one document, the previous screen remains until the page has consumed the fragment.
  await page.waitForURL(({ hash }) => !hash.includes("code="), { waitUntil: "commit" });
  await pressButton(page, "Continue");
}

export function waitForText(page: Page, text: string): Promise<void> {
  return page.getByText(text).first().waitFor();
}

export function readScreen(page: Page): Promise<string> {
  return page.locator("main").innerText();
}

export function readValue(page: Page, label: string): Promise<string> {
  return page.locator(`dt:text-is("${label}") + dd`).innerText();
}

/** Returns the stored values, without the session's id, deadline and progress, which name no voter. */
export async function readStorage(page: Page): Promise<string[]> {
  const entries = await page.evaluate(() =>
    Object.entries<string>({ ...localStorage, ...sessionStorage }),
  );
  const sessionValue = /^(0\.\w+|{"sessionId":"0\.\w+","idleDeadlineMs":\d+(,"progress":"\w+")?})$/;
  return entries.map(([, value]) => value).filter((value) => !sessionValue.test(value));
}

/** The device stores a pending ballot, and so does the snapshot of its tab. */
export async function assertOnlyBallotIsStored(page: Page, ballots: Set<string>): Promise<void> {
  const values = await readStorage(page);
  const snapshot =
    /^{"sessionId":"0\.\w+","idleDeadlineMs":\d+,"progress":"cast","entry":"(\w+)"}$/;
  assert.deepEqual(
    values.map((value) => value.replace(snapshot, "$1")),
    [...ballots, ...ballots],
  );
}

/** Returns the set, growing from now on, of the distinct ballots that `page` sends. */
export function recordBallots(page: Page): Set<string> {
  const ballots = new Set<string>();
  page.on("request", (request) => {
    if (request.method() === "POST") ballots.add(request.postDataBuffer()!.toString("hex"));
  });
  return ballots;
}

export async function typeCredentials(page: Page, voter: number, codes: string[]): Promise<void> {
  await page.getByLabel("Voter number").fill(String(voter));
  for (const [index, code] of codes.entries())
    await page.getByLabel(`Code ${index + 1}`).fill(code);
  await clickButton(page, "Continue");
}

/** Leads from a sign-in to a question, whether or not the voter has a ballot. */
export async function openQuestions(page: Page): Promise<void> {
  const revoteButton = page.getByRole("button", { name: "Vote again" });
  await revoteButton.or(page.locator("fieldset")).waitFor();
  if (await revoteButton.isVisible()) await clickButton(page, "Vote again");
}

export async function finishSession(page: Page): Promise<void> {
  await clickButton(page, "Finish");
  await waitForText(page, "Have you kept your receipt?");
  await clickButton(page, "Finish");
}

export async function chooseAnswers(page: Page, choices: string[]): Promise<void> {
  await openQuestions(page);
  for (const choice of choices) {
    await page.getByRole("radio", { name: new RegExp(`^${choice}`) }).check();
    await clickButton(page, "Continue");
  }
}

/** Goes from the letter's QR code to the review. */
export async function prepareBallot(
  page: Page,
  { url }: Pick<SampleVoter, "url">,
  choices = ["Yes", "A tram line"],
): Promise<void> {
  await page.goto(url);
  await clickButton(page, "Continue");
  await chooseAnswers(page, choices);
  await waitForText(page, "Review your ballot");
}

/** Returns the tracking code. */
export async function castBallot(page: Page): Promise<string> {
  await clickButton(page, CAST_BUTTON);
  await waitForText(page, SAVED);
  return readValue(page, "Tracking code");
}

export async function checkReceipt(
  page: Page,
  voter: number,
  receipt: { code: string } | { file: string },
): Promise<void> {
  await page.getByRole("link", { name: "Check receipt" }).click();
  await page.reload();
  await page.getByLabel("Voter number").fill(String(voter));
  if ("code" in receipt) await page.getByLabel("Tracking code").fill(receipt.code);
  else await page.getByLabel("receipt file").setInputFiles(receipt.file);
  await clickButton(page, "Check");
}

/** Returns the path of the downloaded file. */
export async function downloadFile(page: Page, name: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name }).click(),
  ]);
  return download.path();
}

export async function scanQrCode(page: Page): Promise<string> {
  const showButton = page.locator(".code-card > button");
  const image = page.getByRole("img", { name: /QR/ });
  await showButton.or(image).waitFor();
  // The receipt's check may arrive now, and would move the button or take its focus.
  if (await showButton.isVisible()) await showButton.dispatchEvent("click");
  const { width, pixels } = await image.evaluate((svg: SVGSVGElement) => {
    const scale = 3;
    const size = svg.viewBox.baseVal.width * scale;
    const canvas = new OffscreenCanvas(size, size).getContext("2d")!;
    canvas.fillStyle = "white";
    canvas.fillRect(0, 0, size, size);
    canvas.fillStyle = "black";
    canvas.scale(scale, scale);
    canvas.fill(new Path2D(svg.firstElementChild!.getAttribute("d")!));
    return { width: size, pixels: canvas.getImageData(0, 0, size, size).data.join() };
  });
  return decodeQrCode(Uint8ClampedArray.from(pixels.split(","), Number), width, width)!.data;
}

/** Runs axe and a reflow check, and saves screenshots if MIXVOTE_SCREENSHOT_DIRECTORY is set. */
export async function inspectScreen(page: Page, name: string, expectedText: string): Promise<void> {
  await waitForText(page, expectedText);
  if (!(await page.evaluate(() => "axe" in window))) await page.evaluate(axe.source);
  const violations = await page.evaluate(async () => {
    const results = await (window as unknown as { axe: typeof axe }).axe.run({
      runOnly: ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa", "best-practice"],
      resultTypes: ["violations"],
    });
    return results.violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`);
  });
  const directory = process.env.MIXVOTE_SCREENSHOT_DIRECTORY;
  for (const [device, viewport] of directory ? Object.entries(VIEWPORTS) : []) {
    await page.setViewportSize(viewport);
    await page.screenshot({ path: `${directory}/${device}-${name}.png`, fullPage: true });
  }
  assert.deepEqual(violations, []);
  await page.setViewportSize({ ...VIEWPORTS.phone, width: 320 });
  assert.equal(
    await page.evaluate(() => document.documentElement.scrollWidth),
    320,
    `screen ${name} scrolls sideways`,
  );
  await page.setViewportSize(VIEWPORTS.phone);
}
