/** The archives that the Maven tests of `client` write, each with the verdict of `mixvote audit`. */
import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { resolve } from "node:path";
import { serialize } from "node:v8";
import { parseCheckpoint } from "../../src/protocol/checkpoint";
import { hex } from "../../src/protocol/encoding";
import { openSource } from "../../src/verifier/board/source";
import { TiledLog } from "../../src/verifier/board/tiled-log";
import { verifyManifest } from "../../src/verifier/election";
import type { Facts } from "../../src/verifier/facts/recorder";
import type { CheckResult } from "../../src/verifier/report";
import { CURRENT_THREAD_RUNNER, type TaskRunner } from "../../src/verifier/threads/tasks";
import { type VerificationRequest, verifyBoard } from "../../src/verifier/verify-board";

const SAMPLE_DIRECTORY = resolve("../client/target/archives");

export interface AuditVerdict {
  election_id: string;
  verified: boolean;
  failure?: string;
  outcome?: string;
  tally?: {
    counted_ballot_count: number;
    invalid_ballot_count: number;
    questions: { choice_counts: number[]; blank_count: number }[];
  };
  accepted_shuffles: string[];
  misconduct: { trustee: string; check: string }[];
  facts?: Facts;
  fact_lines: string[];
  checks: CheckResult[];
}

export interface Sample {
  directory: string;
  verdict: AuditVerdict;
}

assert.ok(
  existsSync(`${SAMPLE_DIRECTORY}/good-honest`),
  `${SAMPLE_DIRECTORY} has no archives: run ./test, or SampleArchivesTest alone`,
);

const taskResults = new Map<string, unknown>();

/** The samples share most of their proofs, so each distinct input is verified once. */
const MEMOIZING_RUNNER: TaskRunner = {
  threadCount: 1,
  // Short enough that every list of a sample has several segments.
  segmentLength: 3,
  async runTask(name, input) {
    const key = serialize([name, input]).toString("latin1");
    if (!taskResults.has(key)) taskResults.set(key, CURRENT_THREAD_RUNNER.runTask(name, input));
    return taskResults.get(key) as never;
  },
};

export function listSampleNames(): string[] {
  return readdirSync(SAMPLE_DIRECTORY);
}

export function loadSample(name: string): Sample {
  return {
    directory: `${SAMPLE_DIRECTORY}/${name}/board`,
    verdict: JSON.parse(readFileSync(`${SAMPLE_DIRECTORY}/${name}/verdict.json`, "utf8")),
  };
}

export function verifySample(sample: Sample, overrides: Partial<VerificationRequest> = {}) {
  return verifyBoard({
    source: openSource(sample.directory),
    electionId: hex.decode(sample.verdict.election_id),
    runner: MEMOIZING_RUNNER,
    reportProgress() {},
    ...overrides,
  });
}

export async function readSampleLog({ directory, verdict }: Sample) {
  const election = verifyManifest(
    readFileSync(`${directory}/manifest.json`),
    hex.decode(verdict.election_id),
  );
  const note = readFileSync(`${directory}/checkpoint`, "utf8");
  const source = openSource(directory);
  const log = await TiledLog.open(source, parseCheckpoint(election, note));
  const entries = [];
  for await (const { entry } of log.readEntries()) entries.push(new Uint8Array(entry));
  return { election, note, source, log, entries };
}

export function verifyFiles(files: Map<string, Uint8Array>, electionId: Uint8Array) {
  const source = {
    readFile: async (path: string) => files.get(path)!,
    listFiles: async () => [...files.keys()],
  };
  return verifyBoard({ source, electionId, runner: CURRENT_THREAD_RUNNER, reportProgress() {} });
}
