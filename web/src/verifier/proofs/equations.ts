import { requireCheck } from "../../protocol/encoding";
import type { Point } from "../../protocol/group";
import { sumTerms, type Term } from "../math/multiplication";
import { hashTree } from "./byte-tree";
import { deriveExponents } from "./oracle";

/** Terms whose sum must be the identity. */
export type Equation = Term[];

/** As text, an equation takes two calls to the hash function instead of seven for each term. */
function formatTerm([scalar, point]: Term): string {
  const { x, y } = point.toAffine();
  return [scalar, x, y].map((value) => value.toString(16)).join(",");
}

/**
 * Hashes every scalar and point of the batch to one weight for each equation. A single equation has
 * nothing to cancel against, and gets the weight 1.
 */
export function deriveWeights(equations: Equation[]): bigint[] {
  if (equations.length === 1) return [1n];
  const texts = equations.map((equation) => equation.map(formatTerm).join("+"));
  return deriveExponents(hashTree(["mixvote/v1/equation-weights", texts]), equations.length);
}

/**
 * Checks one weighted sum of the equations, which hides a false one with probability 2^-152 for each
 * batch that a prover tries. Terms with the same Point object are merged.
 */
export function areSatisfied(equations: Equation[]): boolean {
  const weights = deriveWeights(equations);
  const scalars = new Map<Point, bigint>();
  equations.forEach((equation, index) => {
    const weight = weights[index]!;
    for (const [scalar, point] of equation) {
      scalars.set(point, (scalars.get(point) ?? 0n) + weight * scalar);
    }
  });
  return sumTerms([...scalars].map(([point, scalar]) => [scalar, point])).is0();
}

/** Fails if no single check explains the failed batch of `subject`. */
export function requireBatchAgreement(hasSingleFailure: boolean, subject: string): void {
  requireCheck(
    hasSingleFailure,
    "batch.disagreement",
    `${subject} pass singly but fail as a batch; this program or machine is faulty`,
  );
}

export function requireEquations(check: string, equations: Equation[]): void {
  requireCheck(areSatisfied(equations), check, "the verification equation does not hold");
}

export function requireEquation(check: string, equation: Equation): void {
  requireEquations(check, [equation]);
}
