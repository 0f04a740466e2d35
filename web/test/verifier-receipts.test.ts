import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { decodeBallot, isBallotEntry } from "../src/protocol/ballot";
import { base64 } from "../src/protocol/encoding";
import { createReferenceTree } from "./reference-tree";
import { createDirectory, runCommand } from "./verifier/command";
import { loadSample, readSampleLog, verifySample } from "./verifier/samples";

/** Returns a receipt for each ballot of the sample, under its final checkpoint. */
async function buildReceipts(sampleName: string) {
  const { note, entries } = await readSampleLog(loadSample(sampleName));
  const { proveInclusion } = createReferenceTree((index) => entries[index]!);
  return entries.flatMap((entry, logIndex) => {
    if (!isBallotEntry(entry)) return [];
    const header = `c2sp.org/tlog-proof@v1\nextra ${base64.encode(entry)}\nindex ${logIndex}`;
    const hashLines = proveInclusion(logIndex, 0, entries.length).map(base64.encode);
    return {
      rollIndex: decodeBallot(entry).rollIndex,
      text: [header, ...hashLines, "", note].join("\n"),
    };
  });
}

async function checkReceipt(sampleName: string, receipt: string) {
  const report = await verifySample(loadSample(sampleName), {
    receipts: [{ file: "receipt", text: receipt }],
  });
  return report.verified ? report.receipt_status : report.failure!.split(":")[0];
}

test("only the last ballot of a credential is counted", async () => {
  const sampleName = "good-revotes-reissue-postponement";
  const receipts = await buildReceipts(sampleName);
  const findLast = (index: number) => receipts.findLast(({ rollIndex }) => rollIndex === index)!;
  const replaced = receipts.find((receipt) => receipt !== findLast(receipt.rollIndex))!;
  assert.equal(await checkReceipt(sampleName, replaced.text), "replaced");
  assert.equal(await checkReceipt(sampleName, findLast(replaced.rollIndex).text), "counted");
});

test("a receipt must be intact, and its checkpoint on the board's log", async () => {
  const [receipt] = await buildReceipts("good-honest");
  const [ofFork] = await buildReceipts("bad-wrong-result");
  const [ofSmallElection] = await buildReceipts("good-too-few-ballots");
  const ofLongerLog = (await buildReceipts("good-honest")).at(-1);
  const misplaced = receipt!.text.replace(/index \d+/, "index 1");
  assert.equal(await checkReceipt("good-honest", receipt!.text), "counted");
  assert.equal(await checkReceipt("good-too-few-ballots", ofSmallElection!.text), "not_counted");
  assert.equal(await checkReceipt("good-honest", ofFork!.text), "log.fork");
  assert.equal(await checkReceipt("good-too-few-ballots", ofLongerLog!.text), "log.fork");
  assert.equal(await checkReceipt("good-honest", misplaced), "invalid");
  assert.equal(await checkReceipt("good-honest", ""), "invalid");
});

test("the command checks every receipt, and blames the board only for a fork", async (context) => {
  const { directory, verdict } = loadSample("good-too-few-ballots");
  const receiptDirectory = await createDirectory(context);
  await writeFile(
    `${receiptDirectory}/good`,
    (await buildReceipts("good-too-few-ballots"))[0]!.text,
  );
  await writeFile(`${receiptDirectory}/fork`, (await buildReceipts("good-honest")).at(-1)!.text);
  await writeFile(`${receiptDirectory}/letter`, "Dear voter");
  const checkReceipts = (...names: string[]) =>
    runCommand(
      directory,
      `--election-id=${verdict.election_id}`,
      ...names.map((name) => `--receipt=${receiptDirectory}/${name}`),
    );

  const forked = await checkReceipts("fork", "good");
  assert.equal(forked.status, 1);
  assert.match(forked.stdout, /log\.fork: .*\/fork.*\nNOT VERIFIED/);
  const invalid = await checkReceipts("letter", "good");
  assert.equal(invalid.status, 2);
  assert.match(invalid.stdout, /letter: INVALID .*\n.*good: not_counted\nVERIFIED/);
});

test("computes the root of a prefix from tiles", async () => {
  const { log, entries } = await readSampleLog(loadSample("good-several-tiles"));
  const { computeRoot } = createReferenceTree((index) => entries[index]!);
  for (const size of [2, 255, 256, 257, 511, 512, 513, entries.length]) {
    assert.deepEqual(new Uint8Array(await log.computeRoot(size)), computeRoot(0, size));
  }
});
