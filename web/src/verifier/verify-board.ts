/** The steps of docs/specification/verification.md, in order. */
import { formatCheckpoint, MAXIMUM_NOTE_BYTE_COUNT, parseCheckpoint } from "../protocol/checkpoint";
import { decodeUtf8, hex, requireCheck, VerificationError } from "../protocol/encoding";
import { POINT_BYTE_COUNT } from "../protocol/group";
import { verifyArchiveFiles } from "./board/archive";
import { BlobReader } from "./board/blob-reader";
import type { BlobReference } from "./board/blobs";
import { wrapRecords } from "./board/records";
import { type BoardSource, decodeFile } from "./board/source";
import { TiledLog } from "./board/tiled-log";
import { type Election, verifyManifest } from "./election";
import { FactsRecorder } from "./facts/recorder";
import { EntryError, type Misconduct, parseTextFile } from "./failure";
import { buildFailureReport, buildSuccessReport, type CheckResult, type Report } from "./report";
import { ElectionState } from "./state/election-state";
import { findInvalidPoint } from "./threads/segments";
import type { TaskRunner } from "./threads/tasks";
import {
  createMisconductList,
  type ProgressListener,
  type TranscriptContext,
} from "./transcript/context";
import { checkDecryption, verifyCounting } from "./transcript/counting";
import { verifyMixing } from "./transcript/mixing";
import { type ReceiptFile, type ReceiptResult, verifyReceipt } from "./transcript/receipts";
import { replayLog } from "./transcript/replay";

const MAXIMUM_MANIFEST_BYTE_COUNT = 4 * 2 ** 20;
/** The specification's rule for each check of the manifest's decoder that is not about content. */
const MANIFEST_RULES: Record<string, string> = {
  "manifest.id": "manifest.election_id",
  "manifest.roll_signature": "manifest.roll_signature",
};

export interface VerificationRequest {
  source: BoardSource;
  electionId: Uint8Array;
  runner: TaskRunner;
  reportProgress: ProgressListener;
  receipts?: ReceiptFile[];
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
  const bytes = await source.readFile("manifest.json", MAXIMUM_MANIFEST_BYTE_COUNT);
  try {
    return verifyManifest(bytes, electionId);
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    throw new VerificationError(MANIFEST_RULES[error.check] ?? "manifest.content", error.detail);
  }
}

async function openLog(source: BoardSource, election: Election) {
  const checkpoint = await decodeFile(source, "checkpoint", MAXIMUM_NOTE_BYTE_COUNT, (note) =>
    parseTextFile("checkpoint", () => parseCheckpoint(election, decodeUtf8(note))),
  );
  return { checkpoint, log: await TiledLog.open(source, checkpoint) };
}

async function readRoll(
  runner: TaskRunner,
  blobs: BlobReader,
  election: Election,
): Promise<Uint8Array> {
  const roll = await blobs.readBlob(getRollReference(election));
  const index = await findInvalidPoint(runner, wrapRecords(roll, POINT_BYTE_COUNT), {
    isIdentityAllowed: false,
  });
  requireCheck(index === undefined, "roll.key", `invalid key at roll index ${index}`);
  return roll;
}

async function requireOutcome(
  context: TranscriptContext,
  misconduct: Misconduct[],
  logSize: number,
): Promise<string> {
  const { outcome, decryption } = context.state;
  if (outcome) return outcome;
  if (decryption) await checkDecryption(context, decryption);
  const detail = `the election is unfinished: the log ends after ${logSize} entries`;
  throw new EntryError("audit.unfinished", detail, undefined, misconduct);
}

/** Returns the number of distinct blobs, with the roll. */
async function verifyBlobs({ blobs, state, reportProgress }: TranscriptContext): Promise<number> {
  const references = [getRollReference(state.election), ...state.storedBlobs];
  for (const [index, reference] of references.entries()) {
    await blobs.verifyBlob(reference);
    reportProgress("blobs", index + 1, references.length);
  }
  return new Set(references.map(({ id }) => id)).size;
}

async function runSteps(
  request: VerificationRequest,
  runStep: StepRunner,
  audited: Pick<Report, "checkpoint">,
) {
  const { source, receipts = [] } = request;
  const blobs = new BlobReader(source);
  const election = await runStep(
    "manifest",
    () => readElection(request),
    ({ id, manifest }) =>
      `the manifest of this ${manifest.rehearsal ? "rehearsal" : "binding election"} has the election id ${hex.encode(id)}`,
  );
  const roll = await runStep(
    "roll",
    () => readRoll(request.runner, blobs, election),
    () => `the roll of ${election.manifest.roll.size} credentials matches the manifest`,
  );
  const { checkpoint, log } = await runStep(
    "checkpoint",
    () => openLog(source, election),
    ({ checkpoint: { size, root } }) =>
      `a quorum of replicas signed a log of ${size} entries with the root ${hex.encode(root)}`,
  );
  audited.checkpoint = { size: log.size, root: hex.encode(checkpoint.root) };
  const state = new ElectionState(election, roll);
  const recorder = new FactsRecorder(state, roll);
  const { misconduct, reportMisconduct } = createMisconductList();
  const context: TranscriptContext = { ...request, blobs, state, reportMisconduct };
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
    () => requireOutcome(context, misconduct, log.size),
    (outcome) => `the outcome is ${outcome}`,
  );
  const facts = await recorder.buildFacts(log);
  const totals = await runStep(
    "result",
    async () => state.decryption && verifyCounting(context, state.decryption),
    () =>
      state.outcome === "cancelled"
        ? "the election was cancelled, and no ballot was decrypted"
        : "the outcome follows from the ballots",
  );
  await runStep(
    "blobs",
    () => verifyBlobs(context),
    (blobCount) => `${blobCount} blobs match their hashes`,
  );
  const receiptResults: ReceiptResult[] = [];
  for (const receipt of receipts) {
    receiptResults.push(
      await runStep(
        "receipt",
        () => verifyReceipt(state, log, receipt),
        ({ file, status }) =>
          status === "invalid"
            ? `${file} is INVALID and proves nothing about the board`
            : `${file} agrees with the board`,
      ),
    );
  }
  return { state, misconduct, facts, totals, receiptResults };
}

/** Stops at the first step that fails, whether from the board's data or from a local fault. */
export async function verifyBoard(request: VerificationRequest): Promise<Report> {
  const checks: CheckResult[] = [];
  const audited = {};
  let currentStepName = "";
  try {
    const { state, misconduct, facts, totals, receiptResults } = await runSteps(
      request,
      async (name, verify, describeResult) => {
        currentStepName = name;
        const result = await verify();
        checks.push({ name, passed: true, detail: describeResult(result) });
        return result;
      },
      audited,
    );
    return {
      ...buildSuccessReport(checks, state, misconduct, facts, totals),
      ...audited,
      receipts: receiptResults,
      receipt_status: receiptResults.length === 1 ? receiptResults[0]!.status : undefined,
    };
  } catch (error) {
    return { ...buildFailureReport(checks, currentStepName, error as Error), ...audited };
  }
}
