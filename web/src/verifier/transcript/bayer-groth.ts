/** Verifies one Bayer-Groth proof, in tasks that each hold a small part of the proof and lists. */
import { SCALAR_FIELD } from "../../protocol/group";
import { readByteRange, type RecordList, splitCiphertexts, splitRange } from "../board/records";
import { type Failure, findFailure, type ProofCheck } from "../failure";
import type { BaseChecks } from "../proofs/bayer-groth/arguments";
import { computeLayout } from "../proofs/bayer-groth/dimensions";
import {
  decodeResponses,
  type ListSegment,
  type OpeningRow,
  verifyListSum,
} from "../proofs/bayer-groth/multi-exponentiation";
import type { Statement } from "../proofs/bayer-groth/transcript";
import { mapConcurrently } from "../threads/pipeline";
import type { TaskRunner } from "../threads/tasks";

/** The three blobs have the dimensions that the statement implies. */
export interface ProvenShuffle {
  statement: Statement;
  input: RecordList;
  output: RecordList;
  proof: RecordList;
}

/** Returns the bytes of `kF_startIndex..kF_(endIndex-1)`. */
function readResponses({ statement, proof }: ProvenShuffle, startIndex: number, endIndex: number) {
  const { kFOffset } = computeLayout(statement.dimensions);
  const getOffset = (index: number) => kFOffset + index * SCALAR_FIELD.BYTES;
  return readByteRange(proof, getOffset(startIndex), getOffset(endIndex));
}

async function findInvalidResponse(
  runner: TaskRunner,
  shuffle: ProvenShuffle,
): Promise<Failure | undefined> {
  const { l, n } = shuffle.statement.dimensions;
  for (const range of splitRange(0, l * n, runner.segmentLength)) {
    const kF = await readResponses(shuffle, ...range);
    const failure = findFailure(() => decodeResponses(kF));
    if (failure) return failure;
  }
  return undefined;
}

async function* readRows(shuffle: ProvenShuffle, { rows }: BaseChecks): AsyncGenerator<OpeningRow> {
  const { electionId, dimensions } = shuffle.statement;
  for (const [j, row] of rows.entries()) {
    const kF = await readResponses(shuffle, j * dimensions.n, (j + 1) * dimensions.n);
    yield { ...row, electionId, kF };
  }
}

async function readCiphertexts(list: RecordList, startIndex: number, endIndex: number) {
  const [first, second] = splitCiphertexts(list);
  return [
    await first.readRecords(startIndex, endIndex),
    await second.readRecords(startIndex, endIndex),
  ];
}

async function* readListSegments(
  runner: TaskRunner,
  shuffle: ProvenShuffle,
  { f, x, vU }: BaseChecks,
): AsyncGenerator<ListSegment> {
  const { N, l, n } = shuffle.statement.dimensions;
  for (const [blockStart, blockEnd] of splitRange(0, N, l * n)) {
    for (const [startIndex, endIndex] of splitRange(blockStart, blockEnd, runner.segmentLength)) {
      yield {
        startIndex,
        input: await readCiphertexts(shuffle.input, startIndex, endIndex),
        output: await readCiphertexts(shuffle.output, startIndex, endIndex),
        kF: await readResponses(shuffle, startIndex - blockStart, endIndex - blockStart),
        f: f[blockStart / (l * n)]!,
        x,
        vU,
      };
    }
  }
}

async function checkBaseOpening(runner: TaskRunner, shuffle: ProvenShuffle, checks: BaseChecks) {
  const results = mapConcurrently(readRows(shuffle, checks), runner.threadCount, (row) =>
    runner.runTask("baseOpening", row),
  );
  for await (const [, failure] of results) if (failure) return failure;
  return undefined;
}

async function checkListSum(runner: TaskRunner, shuffle: ProvenShuffle, checks: BaseChecks) {
  const results = mapConcurrently(
    readListSegments(runner, shuffle, checks),
    runner.threadCount,
    (segment) => runner.runTask("listSegment", segment),
  );
  const segmentSums: Uint8Array[][] = [];
  for await (const [, result] of results) {
    if (result.failure) return result.failure;
    segmentSums.push(result.value);
  }
  return findFailure(() => verifyListSum(segmentSums, checks.S));
}

/** Runs the part of the proof that occupies one thread. A file that cannot be read throws. */
export async function prepareBayerGrothCheck(
  runner: TaskRunner,
  shuffle: ProvenShuffle,
): Promise<ProofCheck> {
  const { statement, proof } = shuffle;
  const { kFOffset, tailOffset } = computeLayout(statement.dimensions);
  const head = await readByteRange(proof, 0, kFOffset);
  const encodingFailure = await findInvalidResponse(runner, shuffle);
  if (encodingFailure) return async () => encodingFailure;
  const tail = await readByteRange(proof, tailOffset, proof.recordCount * proof.recordSize);
  const result = await runner.runTask("shuffleArguments", { statement, head, tail });
  if (result.failure) return async () => result.failure;
  return async () =>
    (await checkBaseOpening(runner, shuffle, result.value)) ??
    checkListSum(runner, shuffle, result.value);
}
