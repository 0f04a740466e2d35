/** The proof of a shuffle (CCPoS), in the symbols of docs/specification/proofs.md. */
import { type ByteReader, requireCheck } from "../../protocol/encoding";
import { encodePoint, GENERATOR as G, type Point, readScalar } from "../../protocol/group";
import { sumPoints, sumTerms, zipTerms } from "../math/multiplication";
import { decodePoint, decodeRecords, readPoint } from "../math/points";
import type { Challenges } from "./commitment";
import { requireEquation } from "./equations";
import { deriveExponents } from "./oracle";

/** The records of consecutive indexes of one equation: `u` and `h`, or a component of `w` and `w'`. */
export interface ShuffleSegment extends Challenges {
  startIndex: number;
  left: Uint8Array;
  right: Uint8Array;
  kE: Uint8Array;
}

export function readShuffleProof(reader: ByteReader) {
  return {
    aPrime: readPoint(reader),
    bPrime: [readPoint(reader), readPoint(reader)],
    kA: readScalar(reader),
    kB: readScalar(reader),
  };
}

export function isKept(keepList: Uint8Array, index: number): boolean {
  return ((keepList[index >> 3]! >> (index & 7)) & 1) === 1;
}

export function verifyKeepList(keepList: Uint8Array, rollSize: number, ballotCount: number): void {
  let flagCount = 0;
  for (let index = 0; index < 8 * keepList.length; index++) {
    if (!isKept(keepList, index)) continue;
    requireCheck(index < rollSize, "encoding", "the keep list sets a flag beyond the roll");
    flagCount++;
  }
  requireCheck(
    flagCount === ballotCount,
    "encoding",
    `the keep list sets ${flagCount} flags, expected ${ballotCount}`,
  );
}

/** Returns the segment's part of `v·sum e_i·left_i - sum k_E,i·right_i`. */
export function sumShuffleSegment({ seed, v, startIndex, left, right, kE }: ShuffleSegment) {
  const negatedKE = decodeRecords(kE, (reader) => -readScalar(reader));
  const e = deriveExponents(seed, negatedKE.length, startIndex);
  const leftSum = sumTerms(zipTerms(e, decodeRecords(left, readPoint)));
  return encodePoint(
    sumTerms([[v, leftSum], ...zipTerms(negatedKE, decodeRecords(right, readPoint))]),
  );
}

/** `segmentSums` has those of each of the three equations. The caller verifies the commitment. */
export function verifyShuffle(
  publicKey: Point[],
  { aPrime, bPrime, kA, kB }: ReturnType<typeof readShuffleProof>,
  segmentSums: Uint8Array[][],
): void {
  const [opening, ...components] = segmentSums.map((sums) => sumPoints(sums.map(decodePoint)));
  requireEquation("ccpos.opening", [
    [1n, opening!],
    [1n, aPrime],
    [-kA, G],
  ]);
  ["ccpos.first_points", "ccpos.second_points"].forEach((check, component) =>
    requireEquation(check, [
      [1n, components[component]!],
      [1n, bPrime[component]!],
      [kB, publicKey[component]!],
    ]),
  );
}
