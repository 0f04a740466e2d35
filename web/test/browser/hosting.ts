import assert from "node:assert/strict";
import type { Fixture } from "./fixture";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { pathToFileURL } from "node:url";
import { computeHash, hex, utf8ToBytes } from "../../src/protocol/encoding";
import { alterResponses } from "./altered-responses";
import { runCommand } from "./cluster";
import {
  castBallot,
  chooseAnswers,
  clickButton,
  inspectScreen,
  prepareBallot,
  typeCredentials,
  waitForText,
} from "./steps";

const BUNDLE_FILE = "dist/index.html";

/** Starts a static host without security headers, and returns its origin. */
async function serveFiles(files: Record<string, string>): Promise<string> {
  const server = createServer((request, response) => {
    const content = files[request.url!];
    response.writeHead(content ? 200 : 404, { "content-type": "text/html" }).end(content);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function registerHostingTests({ cluster, testInBrowser }: Fixture): void {
  const { election } = cluster.board;
  const replicaUrls = cluster.board.replicas.urls;
  const voter = cluster.getVoter(7);
  const letterFragment = new URL(voter.url).hash;

  testInBrowser("a replica's page contacts only replicas, and sends them no code", async (page) => {
    const requests: URL[] = [];
    page.on("request", (request) => requests.push(new URL(request.url())));
    const headers = (await page.goto(replicaUrls[0]!))!.headers();
    assert.equal(headers["content-encoding"], "br");
    assert.ok(Number(headers["content-length"]) <= 45_000);
    assert.match(
      headers["content-security-policy"]!,
      /^default-src 'none'; script-src( 'sha256-[^' ]+')+;/,
    );
    await page.goto("about:blank");
    await prepareBallot(page, { url: `${replicaUrls[0]}/${letterFragment}` });
    await castBallot(page);
    for (const { origin, search } of requests) {
      assert.ok(replicaUrls.includes(origin), `request to ${origin}`);
      assert.match(search, /^(\?log_size=\d+&nonce=[0-9a-f]{64}(&collect=true&with_time=true)?)?$/);
    }
    const otherHost = await serveFiles({ "/": "reachable" });
    const violatedDirective = await page.evaluate(
      (url) =>
        new Promise((resolve) => {
          document.addEventListener("securitypolicyviolation", (event) =>
            resolve(event.effectiveDirective),
          );
          fetch(url, { mode: "no-cors" }).then(
            () => resolve("none"),
            () => undefined,
          );
        }),
      otherHost,
    );
    assert.equal(violatedDirective, "connect-src");
  });

  testInBrowser("works from another host, whose changes the CLI detects", async (page) => {
    const origin = await serveFiles({
      "/vote/": `${await readFile(BUNDLE_FILE, "utf8")}\n`,
      "/vote/election.json": JSON.stringify({ format_version: 1, replicas: replicaUrls }),
    });
    await prepareBallot(page, { url: `${origin}/vote/${letterFragment}` });
    await castBallot(page);
    assert.match(await runCommand(["page", "verify", replicaUrls[1]!]), /serves the expected page/);
    await assert.rejects(
      runCommand(["page", "verify", `${origin}/vote/`]),
      /serves a page with hash/,
    );
  });

  testInBrowser("works from a local copy with a pinned election id", async (page) => {
    await page.goto(pathToFileURL(BUNDLE_FILE).href);
    await inspectScreen(page, "setup", "Connect to an election");
    await page.getByLabel("Election id").fill(cluster.electionId);
    await page.getByLabel("Server addresses").fill(replicaUrls.join(", "));
    await clickButton(page, "Continue");
    await typeCredentials(page, voter.voter, voter.codes);
    await chooseAnswers(page, ["No", "An express bus"]);
    await castBallot(page);
  });

  testInBrowser("refuses a manifest that differs from the pinned id", async (page) => {
    await page.goto(`${cluster.url}#election=${"0".repeat(64)}`);
    await inspectScreen(page, "wrong-election", "The servers describe a different election");
    assert.equal(await page.getByRole("textbox").count(), 0);
  });

  testInBrowser("does not take overloaded replicas for another election", async (page) => {
    await alterResponses<object>(page, /election\.json/, (host) => ({
      ...host,
      manifest: undefined,
    }));
    await page.route(
      /manifest\.json/,
      (route) => route.fulfill({ status: 503, json: { error: "overloaded" } }),
      { times: replicaUrls.length },
    );
    await page.goto(cluster.url);
    await waitForText(page, "Enter your voting codes");
  });

  testInBrowser("shows markup in the manifest as text", async (page) => {
    const markup = '<img src="x"><b>Title</b>';
    const manifest = JSON.stringify({ ...election.manifest, title: { en: markup } });
    const origin = await serveFiles({
      "/": await readFile(BUNDLE_FILE, "utf8"),
      "/manifest.json": manifest,
    });
    await page.goto(
      `${origin}/#election=${hex.encode(computeHash(utf8ToBytes(manifest)))}&replica=${origin}`,
    );
    await waitForText(page, markup);
    assert.equal(await page.locator("img, b").count(), 0);
  });
}
