/** Serves the page and a mock board to one browser profile, by intercepting all of its requests. */
import { readFileSync } from "node:fs";
import { brotliDecompressSync } from "node:zlib";
import type { Page } from "playwright-core";
import { hex } from "../../src/protocol/encoding";
import { MockBoard } from "./board";

export const BUNDLE_FILE = "dist/index.html";
export const COMPRESSED_CORE_PAGE = readFileSync(`${BUNDLE_FILE}.br`);
export const CORE_PAGE = brotliDecompressSync(COMPRESSED_CORE_PAGE);
export const PARTS = new Map(
  [
    ...readFileSync(BUNDLE_FILE, "utf8").matchAll(/<script data-part="(.+?)">(.*?)<\/script>/gs),
  ].map(([, name, code]) => [name, code]),
);
export const PAGE_URL = "http://localhost:8080/";

export type Site = Awaited<ReturnType<typeof serveSite>>;
export type SiteTest = (
  name: string,
  run: (page: Page, site: Site) => Promise<void>,
  board?: MockBoard,
) => void;

export async function serveSite(page: Page, board = new MockBoard()) {
  const electionId = hex.encode(board.election.id);
  const replicas = board.election.replicaKeys.map((_, index) => `${PAGE_URL}${index}`);
  const site = {
    board,
    electionId,
    replicas,
    network: "working" as "working" | "losingRequests" | "losingResponses",
    /** Opens the site in a browser profile of its own. */
    async openDevice(): Promise<Page> {
      const device = await page.context().browser()!.newPage({ locale: "en-GB" });
      await serveSite(device, board);
      return device;
    },
    /** Returns a letter's link with `codes`, by default all of them. */
    getVoter: (rollIndex: number, codes = board.getCodes(rollIndex)) => ({
      url: `${PAGE_URL}#election=${electionId}&voter=${rollIndex}&code=${codes.join("&code=")}`,
    }),
  };
  await page.context().route(/^http/, async (route, request) => {
    const url = new URL(request.url());
    if (url.pathname === "/") return route.fulfill({ contentType: "text/html", body: CORE_PAGE });
    if (url.pathname.startsWith("/parts/"))
      return route.fulfill({ body: PARTS.get(url.pathname.slice("/parts/".length)) });
    if (url.pathname === "/election.json")
      return route.fulfill({ json: { format_version: 1, election_id: electionId, replicas } });
    if (site.network === "losingRequests") return route.abort();
    const replicaIndex = Number.parseInt(url.pathname.slice(1));
    const response = board.handleRequest(replicaIndex, url, request.postDataBuffer() ?? undefined);
    if (site.network === "losingResponses") return route.abort();
    const headers = { "access-control-allow-origin": "*" };
    return route.fulfill({ status: response.status, body: await response.text(), headers });
  });
  return site;
}
