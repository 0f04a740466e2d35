/** The Schnorr and Chaum-Pedersen proofs of docs/specification/ballots.md. */
import { type ByteReader, computeHash, encodeLabel } from "../../protocol/encoding";
import {
  encodePoint,
  GENERATOR,
  type Point,
  readScalar,
  reduceToScalar,
} from "../../protocol/group";
import { readPoint } from "../math/points";
import type { Equation } from "./equations";

export interface SigmaProof {
  commitments: Point[];
  response: bigint;
}

export function readSchnorrProof(reader: ByteReader): SigmaProof {
  return { commitments: [readPoint(reader)], response: readScalar(reader) };
}

export function readChaumPedersenProof(reader: ByteReader): SigmaProof {
  return { commitments: [readPoint(reader), readPoint(reader)], response: readScalar(reader) };
}

function computeChallenge(purpose: string, context: Uint8Array, points: Point[]): bigint {
  return reduceToScalar(computeHash(encodeLabel(purpose), context, ...points.map(encodePoint)));
}

export function buildSchnorrEquation(
  { commitments, response }: SigmaProof,
  context: Uint8Array,
  publicKey: Point,
): Equation {
  const challenge = computeChallenge("schnorr", context, [publicKey, ...commitments]);
  return [
    [1n, commitments[0]!],
    [challenge, publicKey],
    [-response, GENERATOR],
  ];
}

/** The statement is that one `x` gives `publicKey = x·G` and `product = x·base`. */
export function buildChaumPedersenEquations(
  { commitments, response }: SigmaProof,
  context: Uint8Array,
  { publicKey, base, product }: Record<"publicKey" | "base" | "product", Point>,
): Equation[] {
  const points = [publicKey, base, product, ...commitments];
  const challenge = computeChallenge("chaum-pedersen", context, points);
  return [
    [
      [1n, commitments[0]!],
      [challenge, publicKey],
      [-response, GENERATOR],
    ],
    [
      [1n, commitments[1]!],
      [challenge, product],
      [-response, base],
    ],
  ];
}
