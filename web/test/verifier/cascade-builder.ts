/** Steps of a cascade over one ballot. Every proof is zeros, which decode but are false. */
import { concatBytes, encodeString, encodeUint, hex } from "../../src/protocol/encoding";
import { hashLeaf } from "../../src/protocol/merkle";
import { computeBlobId } from "../../src/verifier/board/blobs";
import { CLOSING_TIME } from "./board-builder";
import { openAndVote } from "./edge-cases";
import type { ElectionBuilder } from "./election-builder";

const CIPHERTEXT_OFFSET = 2 + 69;
/** `297 + 32·(3n + 4)` bytes for `n = 2`, in records of 32. */
const PROOF_RECORD_COUNT = 20;

export function getMixer({ election }: ElectionBuilder) {
  return election.committees.mixer.members[0]!;
}

export function confirmKeys(board: ElectionBuilder): void {
  board.appendDeals([0, 1, 2, 3]);
  board.appendConfirmations([0, 1, 2, 3], 1);
}

export function closeWithBallot(board: ElectionBuilder): void {
  confirmKeys(board);
  openAndVote(board);
  board.appendTick(CLOSING_TIME);
}

export function appendReady(board: ElectionBuilder, version = 2): void {
  const keepList = version === 1 ? [board.storeBlob(Uint8Array.of(1))] : [];
  board.appendTrusteeEntry([0x24, version], getMixer(board), Uint8Array.of(0, 1), ...keepList);
}

export function appendShuffle(
  board: ElectionBuilder,
  { version = 2, proofRecordCount = PROOF_RECORD_COUNT, proofByte = 0, trailerByteCount = 32 } = {},
): void {
  const ballot = board.entries.find(([type]) => type === 0x10)!;
  const list = ballot.subarray(CIPHERTEXT_OFFSET, CIPHERTEXT_OFFSET + 66);
  board.appendTrusteeEntry(
    [0x25, version],
    getMixer(board),
    encodeUint(1, 2),
    hex.decode(computeBlobId({ recordSize: 33, recordCount: 2 }, () => list)),
    board.storeBlob(new Uint8Array(66), { recordCount: 2 }),
    board.storeBlob(new Uint8Array(32 * proofRecordCount).fill(proofByte), {
      recordCount: proofRecordCount,
    }),
    new Uint8Array(trailerByteCount),
  );
}

/** Replicas 0 and 1 decide the mixer's shuffle. */
export function appendVerdicts(board: ElectionBuilder, failedCheck?: string): void {
  const shuffleHash = hashLeaf(board.entries.find(([type]) => type === 0x25)!);
  const finding = failedCheck
    ? concatBytes(Uint8Array.of(1), encodeString(failedCheck))
    : Uint8Array.of(0);
  for (const index of [0, 1]) {
    board.appendTrusteeEntry(
      0x26,
      board.getReplica(index),
      Uint8Array.of(1, 0, 0, 0),
      shuffleHash,
      finding,
    );
  }
}

export function postShuffle(
  board: ElectionBuilder,
  options?: Parameters<typeof appendShuffle>[1],
): void {
  closeWithBallot(board);
  appendReady(board);
  appendShuffle(board, options);
}

export function appendCancellation(
  board: ElectionBuilder,
  reason = "Ruling 7",
  replicaIndexes?: number[],
): void {
  board.appendOrder(0x16, "cancellation", encodeString(reason), replicaIndexes);
}
