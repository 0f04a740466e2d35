/** The steps of docs/specification.md, in order. */
import { formatCheckpoint, MAXIMUM_NOTE_BYTE_COUNT, parseCheckpoint } from "../protocol/checkpoint";
import { decodeUtf8, hex, requireCheck } from "../protocol/encoding";
import { POINT_BYTE_COUNT } from "../protocol/group";
import { verifyArchiveFiles } from "./board/archive";
import { type BlobReference, readBlob } from "./board/blobs";
import type { BoardSource } from "./board/source";
import { TiledLog } from "./board/tiled-log";
import { type Election, verifyManifest } from "./election";
import { FactsRecorder } from "./facts/recorder";
import { parseTextFile } from "./failure";
import { MAXIMUM_ROLL_SIZE } from "./limits";
import { tryDecompressPoint } from "./math/points";
import { buildFailureReport, buildSuccessReport, type CheckResult, type Report } from "./report";
import { ElectionState } from "./state/election-state";
import type { TaskRunner } from "./threads/tasks";
import type { Misconduct, ProgressListener, TranscriptContext } from "./transcript/context";
import { verifyCounting } from "./transcript/counting";
import { verifyMixing } from "./transcript/mixing";
import { verifyReceipt } from "./transcript/receipts";
import { replayLog } from "./transcript/replay";

const MAXIMUM_MANIFEST_BYTE_COUNT = 4 * 2 ** 20;

export interface VerificationRequest {
  source: BoardSource;
  electionId: Uint8Array;
  runner: TaskRunner;
  reportProgress: ProgressListener;
  /** The text of a receipt file. */
  receipt?: string;
}

type StepRunner = <T>(
  name: string,
  verify: () => Promise<T>,
  describeResult: (result: T) => string,
) => Promise<T>;

export function getRollReference({ manifest: { roll } }: Election): BlobReference {
  return { id: roll.hash, recordSize: POINT_BYTE_COUNT, recordCount: roll.size };
}

async function readElection({ source, electionId }: VerificationRequest): Promise<Election> {
  return verifyManifest(
    await source.readFile("manifest.json", MAXIMUM_MANIFEST_BYTE_COUNT),
    electionId,
  );
}

async function openLog(source: BoardSource, election: Election) {
  const note = await source.readFile("checkpoint", MAXIMUM_NOTE_BYTE_COUNT);
  const checkpoint = parseTextFile("checkpoint", () => parseCheckpoint(election, decodeUtf8(note)));
  return { checkpoint, log: await TiledLog.open(source, checkpoint) };
}

async function readRoll(source: BoardSource, election: Election): Promise<Uint8Array> {
  const { size } = election.manifest.roll;
  requireCheck(
    size <= MAXIMUM_ROLL_SIZE,
    "verifier.limit",
    `the roll size ${size} exceeds this verifier's limit of ${MAXIMUM_ROLL_SIZE}; use mixvote audit`,
  );
  const roll = await readBlob(source, getRollReference(election));
  for (let offset = 0; offset < roll.length; offset += POINT_BYTE_COUNT) {
    const key = tryDecompressPoint(roll.subarray(offset, offset + POINT_BYTE_COUNT));
    requireCheck(
      key && !key.is0(),
      "roll.key",
      `invalid key at roll index ${offset / POINT_BYTE_COUNT}`,
    );
  }
  return roll;
}

async function requireOutcome({ outcome }: ElectionState, logSize: number): Promise<string> {
  requireCheck(
    outcome,
    "audit.unfinished",
    `the election is unfinished: the log ends after ${logSize} entries`,
  );
  return outcome;
}

async function verifyBlobs({
  source,
  state: { storedBlobs },
  reportProgress,
}: TranscriptContext): Promise<number> {
  for (const [index, blob] of storedBlobs.entries()) {
    await readBlob(source, blob);
    reportProgress("blobs", index + 1, storedBlobs.length);
  }
  return storedBlobs.length;
}

async function runSteps(request: VerificationRequest, runStep: StepRunner) {
  const { source, receipt } = request;
  const election = await runStep(
    "manifest",
    () => readElection(request),
    ({ id }) => `the manifest has the election id ${hex.encode(id)}`,
  );
  const roll = await runStep(
    "roll",
    () => readRoll(source, election),
    () => `the roll of ${election.manifest.roll.size} credentials matches the manifest`,
  );
  const { checkpoint, log } = await runStep(
    "checkpoint",
    () => openLog(source, election),
    ({ log: { size } }) => `a quorum of replicas signed a log of ${size} entries`,
  );
  const state = new ElectionState(election, roll);
  const recorder = new FactsRecorder(state, roll);
  const misconduct = new Map<number, Misconduct>();
  const context: TranscriptContext = {
    ...request,
    state,
    reportMisconduct({ author, logIndex }, failure) {
      if (!misconduct.has(logIndex)) misconduct.set(logIndex, { author, logIndex, ...failure });
    },
  };
  await runStep(
    "log",
    () => replayLog(context, log, recorder),
    (ballotCount) => `every entry is valid, including ${ballotCount} ballots`,
  );
  const { listFiles } = source;
  if (listFiles) {
    await runStep(
      "files",
      async () =>
        verifyArchiveFiles(source, await listFiles(), {
          note: formatCheckpoint(election, checkpoint),
          log,
          blobs: [getRollReference(election), ...state.storedBlobs],
        }),
      (fileCount) => `the archive has exactly the ${fileCount} files of the board`,
    );
  }
  await runStep(
    "proofs",
    () => verifyMixing(context),
    (proofCount) => `the board's decisions agree with ${proofCount} commitments and shuffles`,
  );
  await runStep(
    "outcome",
    () => requireOutcome(state, log.size),
    (outcome) => `the outcome is ${outcome}`,
  );
  const facts = await recorder.buildFacts(log);
  const totals = await runStep(
    "result",
    async () => state.decryption && verifyCounting(context, state.decryption),
    () => "the outcome follows from the ballots",
  );
  await runStep(
    "blobs",
    () => verifyBlobs(context),
    (blobCount) => `all ${blobCount} blobs that entries name match their hashes`,
  );
  const receiptStatus =
    receipt === undefined
      ? undefined
      : await runStep(
          "receipt",
          () => verifyReceipt(state, log, receipt),
          (status) => `the receipt's ballot has the status ${status}`,
        );
  return { state, misconduct: [...misconduct.values()], facts, totals, receiptStatus };
}

/** Stops at the first step that fails, whether from the board's data or from a local fault. */
export async function verifyBoard(request: VerificationRequest): Promise<Report> {
  const checks: CheckResult[] = [];
  let currentStepName = "";
  try {
    const { state, misconduct, facts, totals, receiptStatus } = await runSteps(
      request,
      async (name, verify, describeResult) => {
        currentStepName = name;
        const result = await verify();
        checks.push({ name, passed: true, detail: describeResult(result) });
        return result;
      },
    );
    return {
      ...buildSuccessReport(checks, state, misconduct, facts, totals),
      receipt_status: receiptStatus,
    };
  } catch (error) {
    return buildFailureReport(checks, currentStepName, error as Error);
  }
}
