/** Pedersen commitments to vectors: docs/specification/shuffle.md. */
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { computeHash, encodeLabel, encodeUint, hex } from "../../../protocol/encoding";
import { GENERATOR as G, type Point } from "../../../protocol/group";
import { sumTerms, type Term, zipTerms } from "../../math/multiplication";
import { tryLiftCoordinate } from "../../math/points";
import { requireEquation } from "../equations";

/** The generators that this thread has derived for its latest election. */
let cache: { electionId: string; nextIndex: number; generators: Point[] } | undefined;

/** Returns `h_0..h_(n-1)`. */
export function deriveCommitmentKey(electionId: Uint8Array, n: number): Point[] {
  if (cache?.electionId !== hex.encode(electionId)) {
    cache = { electionId: hex.encode(electionId), nextIndex: 0, generators: [] };
  }
  const label = encodeLabel("bg-generator");
  while (cache.generators.length < n) {
    const hash = computeHash(label, electionId, encodeUint(cache.nextIndex++, 4));
    const generator = tryLiftCoordinate(bytesToNumberBE(hash));
    if (generator) cache.generators.push(generator);
  }
  return cache.generators.slice(0, n);
}

/** Requires that the sum of `terms` is `com(a; sigma)`. `a` may be shorter than `h`. */
export function requireOpening(
  check: string,
  h: Point[],
  terms: Term[],
  a: bigint[],
  sigma: bigint,
): void {
  const commitment = sumTerms([[sigma, G], ...zipTerms(a, h.slice(0, a.length))]);
  requireEquation(check, [...terms, [-1n, commitment]]);
}
