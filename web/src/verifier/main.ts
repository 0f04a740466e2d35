/** The `verify` command. Its bundle is also the script of the worker threads. */
import { readFileSync, statSync } from "node:fs";
import { availableParallelism, totalmem } from "node:os";
import { parseArgs } from "node:util";
import { parentPort } from "node:worker_threads";
import { hex } from "../protocol/encoding";
import { decodeReceiptFile, MAXIMUM_RECEIPT_BYTE_COUNT } from "../protocol/receipt";
import { openSource } from "./board/source";
import { parseTextFile } from "./failure";
import { MAXIMUM_LOGGED_BALLOT_COUNT, MAXIMUM_ROLL_SIZE } from "./limits";
import { formatReport } from "./report";
import { serveTasks, WORKER_HEAP_MIB, WorkerPool } from "./threads/worker-pool";
import type { ProgressListener } from "./transcript/context";
import { verifyBoard } from "./verify-board";

const PROGRESS_INTERVAL_MS = 2000;
const USAGE = `Usage: verify SOURCE --election-id HEX [--receipt FILE] [--threads COUNT] [--json]

Verifies a whole election, independently of mixvote audit.

  SOURCE             An archive directory, or the URL of a replica or a static mirror
  --election-id HEX  The published SHA-256 of the manifest
  --receipt FILE     Also tell whether this receipt's ballot was counted
  --threads COUNT    Worker threads, each with a heap of up to ${WORKER_HEAP_MIB} MiB; default: one per core
  --json             Print the report as one JSON object

Exit status: 0 verified, 1 not verified (an unfinished election too), 2 wrong usage.
Limits: ${MAXIMUM_ROLL_SIZE} credentials, ${MAXIMUM_LOGGED_BALLOT_COUNT} logged ballots.`;

function readReceipt(file: string): string {
  if (statSync(file).size > MAXIMUM_RECEIPT_BYTE_COUNT) {
    throw new Error(`--receipt ${file} exceeds ${MAXIMUM_RECEIPT_BYTE_COUNT} bytes`);
  }
  return parseTextFile("receipt", () => decodeReceiptFile(readFileSync(file)));
}

function getDefaultThreadCount(): number {
  return Math.min(availableParallelism(), Math.ceil(totalmem() / (2 * WORKER_HEAP_MIB * 2 ** 20)));
}

/** Returns undefined for --help. */
function parseOptions() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      "election-id": { type: "string", default: "" },
      receipt: { type: "string" },
      threads: { type: "string", default: String(getDefaultThreadCount()) },
      json: { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) return undefined;
  const { threads, receipt } = values;
  // Letters and certificates print the id in groups.
  const electionId = values["election-id"].replace(/\s/g, "");
  if (positionals.length !== 1) throw new Error(`expected one SOURCE, got ${positionals.length}`);
  if (!/^[0-9a-f]{64}$/i.test(electionId)) {
    throw new Error(`--election-id is "${electionId}", expected 64 hexadecimal digits`);
  }
  if (!/^[1-9]\d{0,2}$/.test(threads)) {
    throw new Error(`--threads is "${threads}", expected 1 to 999`);
  }
  return {
    source: openSource(positionals[0]!),
    electionId: hex.decode(electionId),
    receipt: receipt === undefined ? undefined : readReceipt(receipt),
    threadCount: Number(threads),
    isJson: values.json,
  };
}

function createProgressPrinter(): ProgressListener {
  let printTimeMs = 0;
  return (stage, doneCount, totalCount) => {
    if (doneCount < totalCount && performance.now() < printTimeMs + PROGRESS_INTERVAL_MS) return;
    printTimeMs = performance.now();
    console.error(
      `[${(printTimeMs / 1000).toFixed(1).padStart(6)} s] ${stage}: ${doneCount} of ${totalCount}`,
    );
  };
}

/** Returns the exit status. */
async function runCommand(): Promise<number> {
  let options;
  try {
    options = parseOptions();
  } catch (error) {
    console.error(`error: ${(error as Error).message}\n\n${USAGE}`);
    return 2;
  }
  if (!options) {
    console.log(USAGE);
    return 0;
  }
  const runner = new WorkerPool(new URL(import.meta.url), options.threadCount);
  const report = await verifyBoard({ ...options, runner, reportProgress: createProgressPrinter() });
  await runner.close();
  console.log(options.isJson ? JSON.stringify(report) : formatReport(report));
  if (!report.verified) console.error(`error: ${report.failure}`);
  return report.verified ? 0 : 1;
}

if (parentPort) serveTasks(parentPort);
else process.exitCode = await runCommand();
