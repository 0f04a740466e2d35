/** The exported page on two static hosts, with a mirror of the status, all in nginx. */
import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { brotliCompressSync } from "node:zlib";
import { runCommand } from "./cluster";
import type { Fixture } from "./fixture";
import { startNginx } from "./nginx";
import { castBallot, checkReceipt, chooseAnswers, clickButton, waitForText } from "./steps";

export function registerStaticHostTests({ cluster, testInBrowser }: Fixture): void {
  const name = "a voter outlasts a static host and a mirror";
  if (!process.env.MIXVOTE_NGINX) return void test(name, { skip: "MIXVOTE_NGINX is not set" });

  testInBrowser(name, async (page) => {
    const replicaUrls = cluster.board.replicas.urls;
    const pageDirectory = join(cluster.directory, "page");
    const pinnedId = `--election-id=${cluster.electionId}`;
    const mirror = await startNginx(cluster.directory, "status-mirror.conf", {
      "server r0.example.org:443 fail_timeout=30s;": replicaUrls
        .map((url) => `server ${new URL(url).host};`)
        .join(""),
      "https://mixvote_replicas": "http://mixvote_replicas",
    });
    const servers = [mirror];
    try {
      const output = await runCommand([
        "page",
        "export",
        pageDirectory,
        pinnedId,
        `--manifest=${cluster.directory}/manifest.json`,
        `--replica=${replicaUrls.join()}`,
        `--status-url=${mirror.origin}`,
        "--json",
      ]);
      for (let count = 0; count < 2; count++)
        servers.push(
          await startNginx(cluster.directory, "voting-page.conf", {
            "root /srv/mixvote-page": `root ${pageDirectory}`,
            "connect-src 'self' https://r0.example.org; frame-ancestors 'none'":
              JSON.parse(output).content_security_policy,
          }),
        );
      const [firstHost, secondHost] = [servers[1]!, servers[2]!];

      const requests: string[] = [];
      page.on("request", (request) => requests.push(request.url().replace(/[?#].*/, "")));
      const headers = (await page.goto(`${firstHost.origin}/#page=watch`))!.headers();
      assert.equal(headers["content-encoding"], "br");
      await waitForText(page, "Polls are open");
      assert.deepEqual(
        new Set(requests),
        new Set([
          `${firstHost.origin}/`,
          `${firstHost.origin}/election.json`,
          `${firstHost.origin}/parts/watch-section`,
          `${mirror.origin}/v1/signed-status`,
        ]),
      );

      const voter = cluster.getVoter(7);
      await page.goto(`${firstHost.origin}/${new URL(voter.url).hash}`);
      await waitForText(page, "Enter your voting codes");
      await firstHost.killHost();
      await mirror.killHost();
      await clickButton(page, "Continue");
      await chooseAnswers(page, ["Yes", "Neither"]);
      const code = await castBallot(page);

      await page.goto(secondHost.origin);
      await waitForText(page, "Polls close on");
      await checkReceipt(page, voter.voter, { code });
      await waitForText(page, "It is your current ballot");

      const verifyHost = () => runCommand(["page", "verify", secondHost.origin, pinnedId]);
      assert.match(await verifyHost(), /serves the expected page/);
      await writeFile(join(pageDirectory, "parts/german"), "another part");
      await rm(join(pageDirectory, "parts/german.gz"));
      await assert.rejects(verifyHost(), /serves parts\/german with hash/);
      await writeFile(join(pageDirectory, "index.html.br"), brotliCompressSync("another page"));
      await assert.rejects(verifyHost(), /accept Brotli/);
    } finally {
      for (const server of servers) await server.killHost();
    }
  });
}
