/** A known issue: a browser runs whatever the page's host serves. See journal/decisions/page-host-trust.md. */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { prepareBallot } from "./browser/steps";
import { BUNDLE_FILE, PAGE_URL, serveSite } from "./mock/site";

void test("a dishonest host cannot read the choices", { todo: true }, async (context) => {
  const browser = await chromium.launch({ executablePath: process.env.MIXVOTE_CHROMIUM });
  context.after(() => browser.close());
  const page = await browser.newPage({ locale: "en-GB" });
  const site = await serveSite(page);
  const addedScript =
    "<script>onchange = (event) => (name += event.target.labels[0].innerText)</script>";
  const html = (await readFile(BUNDLE_FILE, "utf8")).replace(
    "<head>",
    () => `<head>${addedScript}`,
  );
  await page.route(PAGE_URL, (route) => route.fulfill({ contentType: "text/html", body: html }));

  await prepareBallot(page, site.getVoter(1));

  assert.equal(await page.evaluate(() => window.name), "");
});
