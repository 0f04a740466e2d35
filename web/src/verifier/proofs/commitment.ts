/** The proof of a permutation commitment (PoSC), in the symbols of docs/specification/proofs.md. */
import { type ByteReader, computeHash, encodeLabel, requireCheck } from "../../protocol/encoding";
import { encodePoint, GENERATOR as G, readScalar } from "../../protocol/group";
import { sumPoints, sumTerms, zipTerms } from "../math/multiplication";
import { decodePoint, decodeRecords, readPoint } from "../math/points";
import { multiplyScalars } from "../math/scalars";
import { areSatisfied, type Equation, requireEquation } from "./equations";
import { deriveExponents } from "./oracle";
import { buildSchnorrEquation, readSchnorrProof } from "./sigma";

export interface Challenges {
  seed: Uint8Array;
  v: bigint;
}

/** The records of consecutive indexes. */
export interface CommitmentSegment extends Challenges {
  startIndex: number;
  u: Uint8Array;
  h: Uint8Array;
  proofRecords: Uint8Array;
  /** `B_(startIndex-1)` */
  previousB: Uint8Array;
}

export interface CommitmentStatement extends Challenges {
  authorHash: Uint8Array;
  /** `h_0` and `B_(N0-1)` */
  firstH: Uint8Array;
  lastB: Uint8Array;
}

export type CommitmentPart = ReturnType<typeof sumCommitmentSegment>;

export function readCommitmentProof(reader: ByteReader) {
  return {
    aPrime: readPoint(reader),
    cPrime: readPoint(reader),
    dPrime: readPoint(reader),
    kA: readScalar(reader),
    kC: readScalar(reader),
    kD: readScalar(reader),
    authorship: readSchnorrProof(reader),
  };
}

function readProofRecord(reader: ByteReader) {
  return {
    b: readPoint(reader),
    bPrime: readPoint(reader),
    kB: readScalar(reader),
    kE: readScalar(reader),
  };
}

/** Checks the segment's part of `posc.chain`, and returns its parts of the other equations. */
export function sumCommitmentSegment(segment: CommitmentSegment) {
  const { seed, v, startIndex } = segment;
  const u = decodeRecords(segment.u, readPoint);
  const h = decodeRecords(segment.h, readPoint);
  const records = decodeRecords(segment.proofRecords, readProofRecord);
  const e = deriveExponents(seed, u.length, startIndex);
  const a = sumTerms(zipTerms(e, u));
  const negatedKE = records.map(({ kE }) => -kE);
  const chain = records.map(({ b, bPrime, kB, kE }, index): Equation => [
    [v, b],
    [1n, bPrime],
    [-kB, G],
    [-kE, records[index - 1]?.b ?? decodePoint(segment.previousB)],
  ]);
  return {
    /** `v·A - sum k_E,i·h_i` */
    opening: encodePoint(sumTerms([[v, a], ...zipTerms(negatedKE, h)])),
    isChainValid: areSatisfied(chain),
    c: encodePoint(sumPoints(u).subtract(sumPoints(h))),
    eProduct: multiplyScalars(e),
  };
}

export function verifyCommitment(
  { seed, v, authorHash, firstH, lastB }: CommitmentStatement,
  proof: ReturnType<typeof readCommitmentProof>,
  parts: CommitmentPart[],
): void {
  const { aPrime, cPrime, dPrime, kA, kC, kD } = proof;
  const opening = sumPoints(parts.map((part) => decodePoint(part.opening)));
  const c = sumPoints(parts.map((part) => decodePoint(part.c)));
  const eProduct = multiplyScalars(parts.map((part) => part.eProduct));
  const d = decodePoint(lastB).subtract(decodePoint(firstH).multiplyUnsafe(eProduct));

  requireEquation("posc.opening", [
    [1n, opening],
    [1n, aPrime],
    [-kA, G],
  ]);
  requireCheck(
    parts.every(({ isChainValid }) => isChainValid),
    "posc.chain",
    "the verification equation does not hold",
  );
  requireEquation("posc.sum", [
    [v, c],
    [1n, cPrime],
    [-kC, G],
  ]);
  requireEquation("posc.product", [
    [v, d],
    [1n, dPrime],
    [-kD, G],
  ]);
  const context = computeHash(encodeLabel("commitment-authorship"), authorHash, seed);
  requireEquation("commitment.authorship", buildSchnorrEquation(proof.authorship, context, c));
}
