/** The proof of a permutation commitment (PoSC), in the symbols of docs/specification/proofs.md. */
import { type ByteReader, computeHash, encodeLabel } from "../../protocol/encoding";
import { GENERATOR as G, readScalar, reduceToScalar, SCALAR_FIELD } from "../../protocol/group";
import { runAsCheck } from "../failure";
import { sumPoints, sumTerms, zipTerms } from "../math/multiplication";
import { decodeRecords, decodeValue, readPoint } from "../math/points";
import { type Equation, requireEquation, requireEquations } from "./equations";
import { computeRho, deriveExponents, deriveGenerators, queryOracle } from "./oracle";
import { buildSchnorrEquation, readSchnorrProof } from "./sigma";

export interface CommitmentInput {
  electionId: Uint8Array;
  authorHash: Uint8Array;
  commitment: Uint8Array;
  proofRecords: Uint8Array;
  proof: Uint8Array;
}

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

export function verifyCommitment(input: CommitmentInput): void {
  const proof = decodeValue(input.proof, readCommitmentProof);
  const { aPrime, cPrime, dPrime, kA, kC, kD } = proof;
  const { u, records } = runAsCheck("commitment.encoding", () => ({
    u: decodeRecords(input.commitment, readPoint),
    records: decodeRecords(input.proofRecords, readProofRecord),
  }));
  const b = records.map((record) => record.b);
  const bPrime = records.map((record) => record.bPrime);
  const negatedKE = records.map((record) => -record.kE);

  const rho = computeRho(input.electionId);
  const h = deriveGenerators(rho, u.length);
  const seed = queryOracle(rho, [G, h, u]);
  const e = deriveExponents(seed, u.length);
  const v = reduceToScalar(queryOracle(rho, [seed, [b, aPrime, bPrime, cPrime, dPrime]]));
  const a = sumTerms(zipTerms(e, u));
  const c = sumPoints(u).subtract(sumPoints(h));
  const eProduct = e.reduce((product, factor) => SCALAR_FIELD.mul(product, factor));
  const d = b.at(-1)!.subtract(h[0]!.multiplyUnsafe(eProduct));

  requireEquation("posc.opening", [[v, a], [1n, aPrime], [-kA, G], ...zipTerms(negatedKE, h)]);
  const chain = records.map(({ kB, kE }, index): Equation => [
    [v, b[index]!],
    [1n, bPrime[index]!],
    [-kB, G],
    [-kE, b[index - 1] ?? h[0]!],
  ]);
  requireEquations("posc.chain", chain);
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
  const context = computeHash(encodeLabel("commitment-authorship"), input.authorHash, seed);
  requireEquation("commitment.authorship", buildSchnorrEquation(proof.authorship, context, c));
}
