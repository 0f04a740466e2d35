/** Verifies Terelius-Wikström proofs in two passes over their lists: challenges, then equations. */
import { GENERATOR as G, POINT_BYTE_COUNT, reduceToScalar } from "../../protocol/group";
import {
  readSegments,
  type RecordList,
  selectField,
  sliceRecords,
  splitCiphertexts,
  splitRange,
  wrapRecords,
} from "../board/records";
import { catchFailure, type Failure, findFailure, type TaskOutcome } from "../failure";
import { decodePoint, decodeValue } from "../math/points";
import { encodeNodeHeader } from "../proofs/byte-tree";
import { type Challenges, readCommitmentProof, verifyCommitment } from "../proofs/commitment";
import { computeRho, queryOracle } from "../proofs/oracle";
import {
  isKept,
  readShuffleProof,
  verifyKeepList,
  verifyShuffle,
} from "../proofs/terelius-wikstrom-shuffle";
import { mapConcurrently } from "../threads/pipeline";
import type { TaskRunner } from "../threads/tasks";

/** What all proofs of an election share. */
export interface ProofParameters {
  runner: TaskRunner;
  rho: Uint8Array;
  /** One for each credential. */
  generators: RecordList;
}

export interface ProvenCommitment {
  authorHash: Uint8Array;
  commitment: RecordList;
  proofRecords: RecordList;
  proof: Uint8Array;
}

export interface CommittedShuffle {
  electionKey: Uint8Array;
  commitment: RecordList;
  keepList: Uint8Array;
  input: RecordList;
  output: RecordList;
  reply: RecordList;
  proof: Uint8Array;
}

/** Records that do not decode. Unlike a file that cannot be read, they make a proof invalid. */
class RecordError extends Error {}

function requireDecoded<T>(outcome: TaskOutcome<T>): T {
  if (outcome.failure) throw new RecordError(outcome.failure.detail);
  return outcome.value;
}

function convertRecordError(check: string, error: unknown): Failure {
  if (!(error instanceof RecordError)) throw error;
  return { check, detail: error.message };
}

export async function deriveParameters(
  runner: TaskRunner,
  electionId: Uint8Array,
  rollSize: number,
): Promise<ProofParameters> {
  const rho = computeRho(electionId);
  const seed = await queryOracle(rho, "generators");
  const records = new Uint8Array(rollSize * POINT_BYTE_COUNT);
  // Each round draws once for each missing generator, and about half of the draws give one.
  for (let offset = 0, drawCount = 0; offset < records.length;) {
    const missingCount = (records.length - offset) / POINT_BYTE_COUNT;
    const results = mapConcurrently(
      splitRange(drawCount, drawCount + missingCount, runner.segmentLength),
      runner.threadCount,
      (range) => runner.runTask("generators", { seed, range }),
    );
    for await (const [, generators] of results) {
      records.set(generators, offset);
      offset += generators.length;
    }
    drawCount += missingCount;
  }
  return { runner, rho, generators: wrapRecords(records, POINT_BYTE_COUNT) };
}

/** Yields the byte tree of a list of points. */
async function* streamPoints(runner: TaskRunner, list: RecordList): AsyncGenerator<Uint8Array> {
  yield encodeNodeHeader(list.recordCount);
  const results = mapConcurrently(
    readSegments(list, runner.segmentLength),
    runner.threadCount,
    ({ records }) => runner.runTask("pointTrees", records),
  );
  for await (const [, outcome] of results) yield requireDecoded(outcome);
}

/** Returns the result of `runSegment` for each segment of `recordCount` records. */
async function mapSegments<T>(
  runner: TaskRunner,
  recordCount: number,
  runSegment: (startIndex: number, endIndex: number) => Promise<TaskOutcome<T>>,
): Promise<T[]> {
  const results = mapConcurrently(
    splitRange(0, recordCount, runner.segmentLength),
    runner.threadCount,
    (range) => runSegment(...range),
  );
  const values: T[] = [];
  for await (const [, outcome] of results) values.push(requireDecoded(outcome));
  return values;
}

async function checkCommitmentRecords(
  { runner, rho, generators: h }: ProofParameters,
  { authorHash, commitment: u, proofRecords, ...proven }: ProvenCommitment,
): Promise<Failure | undefined> {
  const proof = decodeValue(proven.proof, readCommitmentProof);
  const { aPrime, cPrime, dPrime } = proof;
  const b = selectField(proofRecords, 0, POINT_BYTE_COUNT);
  const bPrime = selectField(proofRecords, POINT_BYTE_COUNT, POINT_BYTE_COUNT);
  const stream = (list: RecordList) => streamPoints(runner, list);
  const seed = await queryOracle(rho, [G, stream(h), stream(u)]);
  const v = reduceToScalar(
    await queryOracle(rho, [seed, [stream(b), aPrime, stream(bPrime), cPrime, dPrime]]),
  );
  const firstH = await h.readRecords(0, 1);
  const readPreviousB = async (index: number) =>
    index === 0 ? firstH : b.readRecords(index - 1, index);
  const parts = await mapSegments(runner, u.recordCount, async (startIndex, endIndex) =>
    runner.runTask("commitmentSegment", {
      seed,
      v,
      startIndex,
      u: await u.readRecords(startIndex, endIndex),
      h: await h.readRecords(startIndex, endIndex),
      proofRecords: await proofRecords.readRecords(startIndex, endIndex),
      previousB: await readPreviousB(startIndex),
    }),
  );
  const lastB = await readPreviousB(u.recordCount);
  return findFailure(() => verifyCommitment({ seed, v, authorHash, firstH, lastB }, proof, parts));
}

/** Returns the check that the proof fails. A file that cannot be read throws, and is no verdict. */
export function checkCommitment(parameters: ProofParameters, proven: ProvenCommitment) {
  return checkCommitmentRecords(parameters, proven).catch((error: unknown) =>
    convertRecordError("commitment.encoding", error),
  );
}

/** Returns the commitment's flagged points. */
async function applyKeepList(
  runner: TaskRunner,
  { commitment, keepList, reply }: CommittedShuffle,
): Promise<RecordList> {
  requireDecoded(
    catchFailure(() => verifyKeepList(keepList, commitment.recordCount, reply.recordCount)),
  );
  const keptRecords = new Uint8Array(reply.recordCount * POINT_BYTE_COUNT);
  let keptOffset = 0;
  for await (const { startIndex, records } of readSegments(commitment, runner.segmentLength)) {
    for (let offset = 0; offset < records.length; offset += POINT_BYTE_COUNT) {
      if (!isKept(keepList, startIndex + offset / POINT_BYTE_COUNT)) continue;
      keptRecords.set(records.subarray(offset, offset + POINT_BYTE_COUNT), keptOffset);
      keptOffset += POINT_BYTE_COUNT;
    }
  }
  return wrapRecords(keptRecords, POINT_BYTE_COUNT);
}

function sumEquation(
  runner: TaskRunner,
  challenges: Challenges,
  { left, right, kE }: Record<"left" | "right" | "kE", RecordList>,
): Promise<Uint8Array[]> {
  return mapSegments(runner, kE.recordCount, async (startIndex, endIndex) =>
    runner.runTask("shuffleSegment", {
      ...challenges,
      startIndex,
      left: await left.readRecords(startIndex, endIndex),
      right: await right.readRecords(startIndex, endIndex),
      kE: await kE.readRecords(startIndex, endIndex),
    }),
  );
}

async function checkShuffleRecords(
  { runner, rho, generators }: ProofParameters,
  shuffle: CommittedShuffle,
): Promise<Failure | undefined> {
  const proof = decodeValue(shuffle.proof, readShuffleProof);
  const publicKey = [G, decodePoint(shuffle.electionKey)];
  const u = await applyKeepList(runner, shuffle);
  const h = sliceRecords(generators, 0, u.recordCount);
  const w = splitCiphertexts(shuffle.input);
  const wPrime = splitCiphertexts(shuffle.output);
  const stream = (list: RecordList) => streamPoints(runner, list);
  const statement = [G, stream(h), stream(u), publicKey, w.map(stream), wPrime.map(stream)];
  const seed = await queryOracle(rho, statement);
  const v = reduceToScalar(await queryOracle(rho, [seed, [proof.aPrime, proof.bPrime]]));
  const segmentSums: Uint8Array[][] = [];
  for (const [left, right] of [
    [u, h],
    [w[0], wPrime[0]],
    [w[1], wPrime[1]],
  ] as const) {
    segmentSums.push(await sumEquation(runner, { seed, v }, { left, right, kE: shuffle.reply }));
  }
  return findFailure(() => verifyShuffle(publicKey, proof, segmentSums));
}

/** Returns the check that the proof fails. A file that cannot be read throws, and is no verdict. */
export function checkCommittedShuffle(parameters: ProofParameters, shuffle: CommittedShuffle) {
  return checkShuffleRecords(parameters, shuffle).catch((error: unknown) =>
    convertRecordError("shuffle.encoding", error),
  );
}
