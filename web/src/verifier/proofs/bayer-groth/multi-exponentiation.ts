/**
 * The multi-exponentiation argument, in the symbols of docs/specification/shuffle.md. `base.opening`
 * and `list.sum` are split into parts of plain data, so that any thread can compute each.
 */
import {
  encodePoint,
  GENERATOR as G,
  type Point,
  readScalar,
  SCALAR_FIELD,
} from "../../../protocol/group";
import { runAsCheck } from "../../failure";
import { sumTerms, type Term, zipTerms } from "../../math/multiplication";
import { decodePoint, decodeRecords, IDENTITY, readPoint } from "../../math/points";
import { listPowers } from "../../math/scalars";
import { requireEquation } from "../equations";
import { deriveCommitmentKey, requireOpening } from "./commitment-key";
import type { ProofHead, ProofTail, Statement } from "./transcript";

type Round = ProofHead["rounds"][number];

/** One equation of `base.opening`. */
export interface OpeningRow {
  electionId: Uint8Array;
  /** The left side. */
  commitment: Uint8Array;
  kF: Uint8Array;
  kFr: bigint;
}

/** Consecutive indexes of one block. Each list is their first points and their second points. */
export interface ListSegment {
  startIndex: number;
  input: Uint8Array[];
  output: Uint8Array[];
  kF: Uint8Array;
  /** The block's `f_k`. */
  f: bigint;
  x: bigint;
  /** `v·U` */
  vU: bigint;
}

/** Applies `value ← low + u·value + u^2·high` in each round, starting with `O`. */
function foldRounds(rounds: Round[], selectPoints: (round: Round) => [Point, Point]): Point {
  return rounds.reduce((value, round) => {
    const [low, high] = selectPoints(round);
    return sumTerms(zipTerms(listPowers(round.u, 3), [low, value, high]));
  }, IDENTITY);
}

/** Returns `f_k` for `bit` 0, and `f'_k` for `bit` 1, for each block `k`. */
function computeBlockFactors(rounds: Round[], bit: 0 | 1): bigint[] {
  return rounds.reduce(
    (factors, { u }) =>
      factors.flatMap((factor) => [factor, factor].with(bit, SCALAR_FIELD.mul(factor, u))),
    [1n],
  );
}

export function verifyBaseMask(h: Point[], { rounds, cN, v }: ProofHead, { kM, kMr }: ProofTail) {
  const cM = foldRounds(rounds, ({ cE0, cE2 }) => [cE0, cE2]);
  requireOpening("base.mask", h, zipTerms([1n, v], [cN, cM]), [kM], kMr);
}

/** Returns everything but `kF` and the lists that `base.opening` and `list.sum` need. */
export function prepareBaseChecks(statement: Statement, head: ProofHead, tail: ProofTail) {
  const { cB, rounds, cF, F, x, v } = head;
  const f = computeBlockFactors(rounds, 0);
  const fPrime = computeBlockFactors(rounds, 1);
  const rows = cF.map((mask, j) => {
    const terms = fPrime.map((factor, k): Term => [v * factor, cB[k * cF.length + j]!]);
    return { commitment: encodePoint(mask.add(sumTerms(terms))), kFr: tail.kFr[j]! };
  });
  const Y = decodePoint(statement.electionKey);
  const encryption = [sumTerms([[tail.kTau, G]]), sumTerms(zipTerms([tail.kM, tail.kTau], [G, Y]))];
  const S = [0, 1].map((component) => {
    const C = foldRounds(rounds, ({ E0, E2 }) => [E0[component]!, E2[component]!]);
    return encodePoint(F[component]!.add(C.multiplyUnsafe(v)).subtract(encryption[component]!));
  });
  const vU = rounds.reduce((product, { u }) => SCALAR_FIELD.mul(product, u), v);
  return { rows, f, x, vU, S };
}

export function decodeResponses(kF: Uint8Array): bigint[] {
  return runAsCheck("proof.encoding", () => decodeRecords(kF, readScalar));
}

export function verifyBaseOpening({ electionId, commitment, kF, kFr }: OpeningRow): void {
  const row = decodeResponses(kF);
  const h = deriveCommitmentKey(electionId, row.length);
  requireOpening("base.opening", h, [[1n, decodePoint(commitment)]], row, kFr);
}

/** Returns both components of the segment's part of the left side of `list.sum`. */
export function sumListSegment(segment: ListSegment): Uint8Array[] {
  const { startIndex, f, x, vU } = segment;
  const decodeList = (check: string, components: Uint8Array[]) =>
    runAsCheck(check, () => components.map((points) => decodeRecords(points, readPoint)));
  const w = decodeList("input.encoding", segment.input);
  const wPrime = decodeList("output.encoding", segment.output);
  const s = decodeResponses(segment.kF).map((response) => f * response);
  const inputScalars = listPowers(x, s.length, -vU * SCALAR_FIELD.pow(x, BigInt(startIndex)));
  return [0, 1].map((component) =>
    encodePoint(
      sumTerms([...zipTerms(s, wPrime[component]!), ...zipTerms(inputScalars, w[component]!)]),
    ),
  );
}

export function verifyListSum(segmentSums: Uint8Array[][], S: Uint8Array[]): void {
  for (const component of [0, 1]) {
    requireEquation("list.sum", [
      ...segmentSums.map((sum): Term => [1n, decodePoint(sum[component]!)]),
      [-1n, decodePoint(S[component]!)],
    ]);
  }
}
