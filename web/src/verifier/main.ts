/** The `verify` command. Its bundle is also the script of the worker threads. */
import { readFileSync, statSync } from "node:fs";
import { availableParallelism, totalmem } from "node:os";
import { pipeline } from "node:stream/promises";
import { parseArgs } from "node:util";
import { parentPort } from "node:worker_threads";
import { version } from "../../package.json";
import { hex } from "../protocol/encoding";
import { MAXIMUM_RECEIPT_BYTE_COUNT } from "../protocol/receipt";
import { decodeReceiptFile } from "../protocol/receipt-file";
import { openSource } from "./board/source";
import { parseTextFile } from "./failure";
import { formatReport } from "./report";
import { serveTasks, WORKER_HEAP_MIB, WorkerPool } from "./threads/worker-pool";
import type { ProgressListener } from "./transcript/context";
import { verifyBoard } from "./verify-board";

const PROGRESS_INTERVAL_MS = 2000;
const MEMORY_BYTES_PER_THREAD = 2 ** 30;
const PROGRAM = `mixvote verify ${version}`;
const REPORT_FORMAT_VERSION = 1;
const USAGE = `Usage: verify SOURCE --election-id HEX [--receipt FILE]... [--threads COUNT] [--json]

Verifies a whole election, independently of mixvote audit.

  SOURCE             An archive directory, or the URL of a replica or a static mirror
  --election-id HEX  The published SHA-256 of the manifest
  --receipt FILE     Also tell whether this receipt's ballot was counted; repeatable
  --threads COUNT    Worker threads, each with a heap of up to ${WORKER_HEAP_MIB} MiB; default: one per core
  --json             Print the report as one JSON object
  --version          Show the version

Exit status: 0 verified, 1 not verified (an unfinished election too), 2 wrong usage
or an invalid receipt file.`;

function readReceipt(file: string): string {
  if (statSync(file).size > MAXIMUM_RECEIPT_BYTE_COUNT) {
    throw new Error(`--receipt ${file} exceeds ${MAXIMUM_RECEIPT_BYTE_COUNT} bytes`);
  }
  return parseTextFile("receipt", () => decodeReceiptFile(readFileSync(file)));
}

function getDefaultThreadCount(): number {
  return Math.min(availableParallelism(), Math.ceil(totalmem() / MEMORY_BYTES_PER_THREAD));
}

/** Returns the text to print for --help and --version. */
function parseOptions() {
  const { values, positionals, tokens } = parseArgs({
    allowPositionals: true,
    tokens: true,
    options: {
      "election-id": { type: "string", default: "" },
      receipt: { type: "string", multiple: true, default: [] },
      threads: { type: "string", default: String(getDefaultThreadCount()) },
      json: { type: "boolean" },
      version: { type: "boolean" },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) return USAGE;
  if (values.version) return PROGRAM;
  const names = tokens.flatMap((token) => (token.kind === "option" ? [token.name] : []));
  const repeatedName = names.find(
    (name, index) => name !== "receipt" && names.indexOf(name) < index,
  );
  if (repeatedName) throw new Error(`--${repeatedName} is given more than once`);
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
    sources: positionals,
    receipts: receipt.map((file) => ({ file, text: readReceipt(file) })),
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
  if (typeof options === "string") {
    console.log(options);
    return 0;
  }
  const runner = new WorkerPool(new URL(import.meta.url), options.threadCount);
  const report = await verifyBoard({ ...options, runner, reportProgress: createProgressPrinter() });
  await runner.close();
  const header = {
    format_version: REPORT_FORMAT_VERSION,
    program: PROGRAM,
    time: new Date().toISOString().replace(/\.\d+/, ""),
    sources: options.sources,
    election_id: hex.encode(options.electionId),
  };
  const text = options.isJson
    ? JSON.stringify({ ...header, ...report })
    : `Report of ${PROGRAM} at ${header.time}\nElection id: ${header.election_id}\n` +
      `Sources: ${header.sources.join(", ")}\n\n${formatReport(report)}`;
  try {
    // console.log would ignore a full disk.
    await pipeline([`${text}\n`], process.stdout);
  } catch (error) {
    console.error(`error: cannot write the report: ${(error as Error).message}`);
    return 1;
  }
  if (!report.verified) {
    console.error(`error: ${report.failure}`);
    return 1;
  }
  const invalidReceipts = report.receipts!.filter(({ status }) => status === "invalid");
  for (const { file, reason } of invalidReceipts) {
    console.error(`error: ${file} is not the receipt of a ballot of this election: ${reason}`);
  }
  return invalidReceipts.length > 0 ? 2 : 0;
}

if (parentPort) serveTasks(parentPort);
else process.exitCode = await runCommand();
