import assert from "node:assert/strict";
import { type Fixture, STEP_TIMEOUT_MS } from "./fixture";
import { alterCredentialStatements, alterResponses } from "./altered-responses";
import {
  assertOnlyBallotIsStored,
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
  UNCONFIRMED,
  waitForText,
} from "./steps";
import { runCommand } from "./cluster";

/** A presence byte, a hash and a log index end a credential statement. */
const CURRENT_BALLOT_BYTE_COUNT = 41;
const STAGE_OFFSET = 1;

function replaceSignatures(receipt: string, selectLines: (lines: string[]) => string[]): string {
  const start = receipt.indexOf("—");
  return receipt.slice(0, start) + selectLines(receipt.slice(start).split(/(?<=\n)/)).join("");
}

export function registerFaultTests({ cluster, testInBrowser }: Fixture): void {
  testInBrowser("never repeats randomness, and stops without a secure generator", async (page) => {
    await page.clock.setFixedTime(0);
    await page.addInitScript("Math.random = () => 0");
    const fingerprints = new Set<string>();
    for (let startCount = 1; startCount <= 3; startCount++) {
      await prepareBallot(page, cluster.getVoter(4));
      fingerprints.add(await readValue(page, "Ballot fingerprint"));
      assert.equal(fingerprints.size, startCount);
      await page.goto("about:blank");
    }
    await page.addInitScript("delete Crypto.prototype.getRandomValues");
    await page.goto(cluster.getVoter(4).url);
    await clickButton(page, "Continue");
    await waitForText(page, "no secure random number generator");
  });

  testInBrowser(
    "never says saved without a quorum's receipt for exactly this ballot",
    async (page) => {
      await prepareBallot(page, cluster.getVoter(4));
      let isForging = true;
      const forgeries: ((receipt: string) => string)[] = [
        (receipt) => replaceSignatures(receipt, (lines) => lines.slice(0, 2)),
        (receipt) => replaceSignatures(receipt, (lines) => lines.map(() => lines[0]!)),
      ];
      let responseCount = 0;
      await alterResponses<{ receipt: string }>(page, CAST_ROUTE, (body) =>
        isForging
          ? { ...body, receipt: forgeries[responseCount++ % forgeries.length]!(body.receipt) }
          : body,
      );
      // Replica 0 answers with a flawless receipt and consistency proof for another voter's ballot.
      const { logIndex } = (await cluster.board.fetchCredential(10)).currentBallot!;
      const [firstUrl] = cluster.board.replicas.urls;
      await page.route(
        (url) => url.href.startsWith(`${firstUrl}/v1/ballots`),
        async (route) => {
          const response = await page.request.get(
            route.request().url().replace("ballots", `receipts/${logIndex}`),
          );
          await route.fulfill({ response });
        },
      );
      const responses = cluster.board.replicas.urls.map((url) =>
        page.waitForResponse(
          (response) => response.url().startsWith(`${url}/v1/ballots`) && response.ok(),
        ),
      );
      await clickButton(page, CAST_BUTTON);
      await Promise.all(responses);
      await inspectScreen(page, "unconfirmed", UNCONFIRMED);
      assert.equal(await page.getByText(SAVED).count(), 0);
      isForging = false;
      await waitForText(page, SAVED);
    },
  );

  testInBrowser("resends the same ballot after a lost response and a reload", async (page) => {
    const ballots = recordBallots(page);
    await prepareBallot(page, cluster.getVoter(5));
    await page.route(CAST_ROUTE, (route) => route.fetch());
    await clickButton(page, CAST_BUTTON);
    await page.getByRole("progressbar").waitFor();
    await inspectScreen(page, "sending", "receipt");
    await waitForText(page, UNCONFIRMED);
    await assertOnlyBallotIsStored(page, ballots);
    await page.route(CAST_ROUTE, (route) => route.abort());
    await page.reload();
    assert.equal(await readValue(page, "Voter number"), "5");
    const fingerprint = await readValue(page, "Ballot fingerprint");
    await page.goto(cluster.getVoter(6).url);
    await waitForText(page, "Enter your voting codes");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.goto(cluster.getVoter(5).url);
    await clickButton(page, "Continue");
    await waitForText(page, "Keep your receipt");
    assert.equal(await readValue(page, "Ballot fingerprint"), fingerprint);
    assert.equal(ballots.size, 1);
  });

  testInBrowser("does not put an older choice on top of another device's ballot", async (page) => {
    const ballots = recordBallots(page);
    await prepareBallot(page, cluster.getVoter(5));
    const secondPage = await page.context().browser()!.newPage();
    secondPage.setDefaultTimeout(STEP_TIMEOUT_MS);
    await prepareBallot(secondPage, cluster.getVoter(5), ["No", "Neither"]);
    await castBallot(secondPage);
    await secondPage.close();
    await clickButton(page, CAST_BUTTON);
    await inspectScreen(page, "refused", "Another ballot with your codes was saved");
    assert.equal(ballots.size, 1);
  });

  testInBrowser("believes that polls are not open only if f + 1 replicas say so", async (page) => {
    let lyingReplicaCount = 4;
    await page.addInitScript("Math.random = () => 0");
    await alterCredentialStatements(page, cluster, ({ contentBytes, replicaIndex }) =>
      replicaIndex < lyingReplicaCount ? contentBytes.with(STAGE_OFFSET, 0) : contentBytes,
    );
    await page.goto(cluster.getVoter(6).url);
    await clickButton(page, "Continue");
    await inspectScreen(page, "not-open", "Polls are not open yet");
    lyingReplicaCount = 1;
    await page.goto(cluster.getVoter(6).url);
    await clickButton(page, "Continue");
    await waitForText(page, "Question 1 of 2");
  });

  testInBrowser(
    "writes evidence that the CLI accepts when replicas deny a saved ballot",
    async (page) => {
      await prepareBallot(page, cluster.getVoter(6));
      const code = await castBallot(page);
      await alterCredentialStatements(page, cluster, ({ contentBytes }) =>
        Uint8Array.of(...contentBytes.subarray(0, -CURRENT_BALLOT_BYTE_COUNT), 0),
      );
      await checkReceipt(page, 6, { code });
      await inspectScreen(page, "check-contradicted", "The servers contradict your receipt");
      const evidenceFile = await downloadFile(page, "Download evidence");
      const output = await runCommand([
        "receipt",
        "verify-evidence",
        evidenceFile,
        `--manifest=${cluster.directory}/manifest.json`,
        `--election-id=${cluster.electionId}`,
      ]);
      assert.match(output, /the credential has no ballot/);
    },
  );
}
