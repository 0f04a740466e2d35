import assert from "node:assert/strict";
import { runCommand } from "./cluster";
import type { Fixture } from "./fixture";
import { alterSignedStatus } from "./altered-responses";
import {
  CAST_BUTTON,
  CAST_ROUTE,
  castBallot,
  checkReceipt,
  clickButton,
  downloadFile,
  inspectScreen,
  prepareBallot,
  readValue,
  recordBallots,
  SAVED,
  signIn,
  waitForText,
} from "./steps";

export function registerCountingTests({ cluster, testInBrowser }: Fixture): void {
  testInBrowser("shows turnout, and a cascade with an exclusion and a live lease", async (page) => {
    await page.goto(`${cluster.url}#page=watch`);
    await inspectScreen(page, "watch-voting", "4 of 4 servers; needs 3");
    await waitForText(page, "Polls are open");
    const evidence = "the shuffle at log index 412 failed shuffle.proof (replica 0)";
    await alterSignedStatus(page, cluster, (status) => ({
      ...status,
      phase: "mixing",
      trustees: [
        { node: { role: "mixer", index: 0 }, commitment: "accepted", cascade: "excluded" },
      ],
      waiting: { ...status.waiting, nodes: [{ role: "replica", index: 3 }] },
      cascade: (["rejected", "expired", "accepted", "leased"] as const).map((outcome, index) => ({
        node: { role: index === 0 ? "mixer" : "replica", index },
        outcome,
        start_time_ms: status.open_time_ms + 9000 * index,
        end_time_ms: outcome === "leased" ? undefined : status.open_time_ms + 9000 * (index + 1),
        evidence: outcome === "rejected" ? evidence : undefined,
      })),
    }));
    await inspectScreen(page, "watch-mixing", evidence);
    assert.deepEqual(await page.locator(".timeline .badge").allInnerTexts(), [
      "Excluded",
      "Ran out of time",
      "Verified",
      "Shuffling now",
    ]);
  });

  testInBrowser("saves the ballot when its replica dies during the cast", async (page) => {
    const ballots = recordBallots(page);
    await prepareBallot(page, cluster.getVoter(8));
    const killedReplica = new Promise<void>((resolve) => {
      void page.route(
        CAST_ROUTE,
        async (route) => {
          const index = cluster.board.replicas.urls.indexOf(new URL(route.request().url()).origin);
          // The replica is paused first, so that it dies before it can answer.
          await cluster.signalReplica(index, "SIGSTOP");
          await route.continue();
          resolve(cluster.signalReplica(index, "SIGKILL"));
        },
        { times: 1 },
      );
    });
    await clickButton(page, CAST_BUTTON);
    await waitForText(page, SAVED);
    await killedReplica;
    assert.equal(ballots.size, 1);
    await page.getByRole("link", { name: "Watch the count" }).click();
    await waitForText(page, "3 of 4 servers; needs 3");
  });

  testInBrowser(
    "after the tally, names the one counted ballot and shows the audited result",
    async (page) => {
      const voter = cluster.getVoter(9);
      await prepareBallot(page, voter);
      const startTimeMs = Date.now();
      const replacedCode = await castBallot(page);
      const timeMs = (await cluster.board.fetchCredential(voter.voter)).ballotTimeMs;
      assert.ok(timeMs! >= startTimeMs && timeMs! <= Date.now(), `the ballot's time is ${timeMs}`);
      await prepareBallot(page, voter, ["Blank", "Neither"]);
      const countedCode = await castBallot(page);
      await prepareBallot(page, voter);
      const audit = await cluster.closePolls();
      assert.ok(audit.verified);
      await clickButton(page, CAST_BUTTON);
      await waitForText(page, "This ballot was not saved");
      await signIn(page, voter);
      await waitForText(page, "Your ballot was counted");
      assert.equal(await readValue(page, "Tracking code"), countedCode);

      await checkReceipt(page, voter.voter, { code: replacedCode });
      await waitForText(page, "This ballot was replaced");
      await checkReceipt(page, voter.voter, { code: countedCode });
      await inspectScreen(page, "check-counted", "Your ballot was counted");

      await page.getByRole("link", { name: "Watch the count" }).click();
      await inspectScreen(page, "watch-result", "invalid: 0");
      await waitForText(page, "This device has verified that 3 servers entered these totals");
      const expectedTotals = Object.values(audit.tally).flatMap(({ choices, blank }) => [
        ...Object.values(choices),
        blank,
      ]);
      assert.deepEqual(
        (await page.locator(".bars data").allInnerTexts()).map(Number),
        expectedTotals,
      );
      const firstCounts = Object.values(Object.values(audit.tally)[0]!.choices);
      const expectedShare =
        (100 * firstCounts[0]!) / firstCounts.reduce((sum, count) => sum + count);
      const shownShare = Number.parseFloat(await page.locator(".bars strong").first().innerText());
      assert.ok(Math.abs(shownShare - expectedShare) < 0.06, "shares must exclude blanks");

      // One of the replicas that the command names is dead.
      const [, ...auditArguments] = (await page.locator("pre").innerText()).split(" ");
      assert.match(await runCommand(auditArguments), /The election is verified/);
      const summaryFile = await downloadFile(page, "Download a summary");
      await assert.rejects(
        runCommand([...auditArguments, "--result", summaryFile]),
        (error: Error & { stdout: string }) =>
          error.message.includes("the public page's summary") && !error.stdout.includes("NOT"),
      );
    },
  );
}
