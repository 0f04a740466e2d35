/** Compares the requests and connections of the browser load generator with Chromium's. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createSecureServer, type Http2ServerRequest } from "node:http2";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as waitFor } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium, type Page } from "playwright-core";
import { hex } from "../src/protocol/encoding";
import { computeTrackingCode, parseReceipt } from "../src/protocol/receipt";
import { castBallot, chooseAnswers, clickButton, waitForText } from "./browser/steps";
import { MockBoard } from "./mock/board";
import { CORE_PAGE, PARTS } from "./mock/site";

const GENERATOR_COMMAND =
  "-Xmx256m -cp ../benchmarks/target/* org.mixvote.benchmarks.browser.BrowserLoad phase --duration=1 --ramp-duration=1 --think-time=5";
/** After so slow an answer neither client hedges within 4 s, so the machine's speed adds no request. */
const LOOKUP_DELAY_MS = 1100;

const runProgram = promisify(execFile);

interface Scenario {
  replicaCount: number;
  /** The index of the page's host: a replica, or the server after them. */
  pageHostIndex: number;
  hasMirror?: boolean;
  /** The first status and the first cast are refused, so a client stays with a slow replica. */
  isOverloaded?: boolean;
  generatorOptions: string[];
  visitPage(page: Page, pageUrl: string, board: MockBoard): Promise<unknown>;
}

/** Starts the replicas, a page host and a mirror, which record the requests of each connection. */
async function startServers(context: TestContext, directory: string, scenario: Scenario) {
  const { replicaCount } = scenario;
  const keyFile = join(directory, "key.pem");
  const options = "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=test";
  const { stdout: cert } = await runProgram("openssl", [...options.split(" "), "-keyout", keyFile]);
  const key = await readFile(keyFile);
  const site = {
    board: new MockBoard(replicaCount),
    urls: [] as string[],
    connections: [] as { serverIndex: number; requests: string[] }[],
    refusedMethods: new Set<string>(),
  };

  async function answerRequest(serverIndex: number, request: Http2ServerRequest) {
    const url = new URL(request.url, site.urls[serverIndex]);
    const body = request.method === "POST" ? await buffer(request) : undefined;
    if (url.pathname === "/")
      return new Response(CORE_PAGE, { headers: { "content-type": "text/html" } });
    if (url.pathname.startsWith("/parts/"))
      return new Response(PARTS.get(url.pathname.slice("/parts/".length)));
    if (url.pathname === "/election.json")
      return Response.json({
        format_version: 1,
        election_id: hex.encode(site.board.election.id),
        replicas: site.urls.slice(0, replicaCount),
        manifest: site.board.manifestText,
        status_urls: scenario.hasMirror ? site.urls.slice(-1) : undefined,
      });
    if (site.refusedMethods.delete(request.method))
      return Response.json({ error: "overloaded" }, { status: 503 });
    if (!body) await waitFor(LOOKUP_DELAY_MS);
    return site.board.handleRequest(serverIndex % replicaCount, url, body);
  }

  for (let serverIndex = 0; serverIndex < replicaCount + 2; serverIndex++) {
    const requestsBySession = new Map<unknown, string[]>();
    const server = createSecureServer({ key, cert }, async (request, response) => {
      const path = request.url.replace(/nonce=\w+/, "nonce").replace(/(?<!v)[1-9]\d*/g, "N");
      requestsBySession.get(request.stream.session)!.push(`${request.method} ${path}`);
      const answer = await answerRequest(serverIndex, request);
      const headers = { ...Object.fromEntries(answer.headers), "access-control-allow-origin": "*" };
      response.writeHead(answer.status, headers).end(Buffer.from(await answer.arrayBuffer()));
    });
    server.on("session", (session) => {
      requestsBySession.set(session, []);
      site.connections.push({ serverIndex, requests: requestsBySession.get(session)! });
      context.after(() => session.destroy());
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => void server.close());
    site.urls.push(`https://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  return site;
}

async function compareClients(context: TestContext, scenario: Scenario): Promise<void> {
  const directory = await mkdtemp(join(tmpdir(), "mixvote-load-"));
  context.after(() => rm(directory, { recursive: true }));
  const site = await startServers(context, directory, scenario);
  const { replicaCount } = scenario;
  const pageUrl = site.urls[scenario.pageHostIndex]!;

  /** Replicas are chosen at random, so they are named by the order of their first use. */
  async function recordTrace(runClient: () => Promise<unknown>) {
    site.connections.length = 0;
    site.refusedMethods = new Set(scenario.isOverloaded ? ["GET", "POST"] : []);
    await runClient();
    const serverIndexes = [...new Set(site.connections.map(({ serverIndex }) => serverIndex))];
    return site.connections.map(({ serverIndex, requests }) => ({
      server: `${serverIndex < replicaCount ? "replica" : "host"} ${serverIndexes.indexOf(serverIndex)}`,
      requests: [...requests],
    }));
  }

  const runGenerator = (name: string, options: string[]) =>
    runProgram(join(process.env.JAVA_HOME!, "bin/java"), [
      ...GENERATOR_COMMAND.split(" "),
      name,
      `--directory=${directory}`,
      `--page-host=${pageUrl}`,
      ...(scenario.hasMirror ? [`--status-host=${site.urls.at(-1)}`] : []),
      ...options,
    ]);

  const { election } = site.board;
  const ballot = parseReceipt(election, new MockBoard(replicaCount).castBallot(2)).entry;
  await writeFile(join(directory, "ballots-0.bin"), ballot);
  const listen = (port: number) => `127.0.0.1:${port}`;
  const replicas = site.urls.slice(0, replicaCount).map((url, index) => ({
    public_url: url,
    public_listener: new URL(url).host,
    node: listen(10 + index),
    consensus: listen(20 + index),
  }));
  const addresses = { format_version: 1, replicas, mixers: [{ node: listen(30) }] };
  await writeFile(join(directory, "addresses.json"), JSON.stringify(addresses));
  if (scenario.generatorOptions.includes("--checkers=1"))
    await runGenerator("earlier", ["--voters=1"]);

  const browser = await chromium.launch({
    executablePath: process.env.MIXVOTE_CHROMIUM,
    args: ["--disable-gpu", "--disable-background-networking", "--ignore-certificate-errors"],
  });
  const expectedTrace = await recordTrace(async () => {
    const page = await browser.newPage({ locale: "en-GB" });
    page.setDefaultTimeout(120_000);
    await scenario.visitPage(page, pageUrl, site.board);
  }).finally(() => browser.close());
  const trace = await recordTrace(() => runGenerator("test", scenario.generatorOptions));

  context.diagnostic(JSON.stringify(expectedTrace));
  assert.ok(expectedTrace.length > 0);
  assert.deepEqual(trace, expectedTrace);
}

const VOTER: Omit<Scenario, "pageHostIndex"> = {
  replicaCount: 7,
  generatorOptions: ["--voters=1"],
  async visitPage(page, pageUrl, board) {
    const parameters = `election=${hex.encode(board.election.id)}&voter=1&code=${board.getCodes(1).join("&code=")}`;
    await Promise.all([
      waitForText(page, "Polls close on"),
      page.goto(`${pageUrl}/#${parameters}`),
    ]);
    await clickButton(page, "Continue");
    await chooseAnswers(page, ["Yes", "A tram line"]);
    await castBallot(page);
  },
};

const SCENARIOS: Record<string, Scenario> = {
  "a voter whose page is on a replica": { ...VOTER, pageHostIndex: 0 },
  "a voter whose page is on a static host, and whose first status and cast are refused": {
    ...VOTER,
    pageHostIndex: 7,
    isOverloaded: true,
  },
  "a receipt check": {
    pageHostIndex: 0,
    // A check starts with no status, so a slow machine would hedge it to a second replica.
    replicaCount: 1,
    generatorOptions: ["--checkers=1"],
    async visitPage(page, pageUrl, board) {
      const code = computeTrackingCode(parseReceipt(board.election, board.castBallot(1)));
      await page.goto(`${pageUrl}/#page=check`);
      await page.getByLabel("Voter number").fill("1");
      await page.getByLabel("Tracking code").fill(code);
      await clickButton(page, "Check");
      await waitForText(page, "It is your current ballot");
    },
  },
  "a watcher with a mirror": {
    pageHostIndex: 0,
    replicaCount: 7,
    hasMirror: true,
    generatorOptions: ["--watchers=1"],
    async visitPage(page, pageUrl) {
      await page.goto(`${pageUrl}/#page=watch`);
      await waitForText(page, "Polls are open");
    },
  },
};

for (const [name, scenario] of Object.entries(SCENARIOS))
  void test(`the generator equals Chromium for ${name}`, (context) =>
    compareClients(context, scenario));
