/** The proof of a shuffle (CCPoS), in the symbols of docs/specification/proofs.md. */
import { type ByteReader, requireCheck } from "../../protocol/encoding";
import { GENERATOR as G, type Point, readScalar, reduceToScalar } from "../../protocol/group";
import { runAsCheck } from "../failure";
import { sumTerms, zipTerms } from "../math/multiplication";
import { decodeCiphertexts, decodeRecords, decodeValue, readPoint } from "../math/points";
import { requireEquation } from "./equations";
import { computeRho, deriveExponents, deriveGenerators, queryOracle } from "./oracle";

export interface ShuffleInput {
  electionId: Uint8Array;
  electionKey: Uint8Array;
  commitment: Uint8Array;
  keepList: Uint8Array;
  inputList: Uint8Array;
  outputList: Uint8Array;
  reply: Uint8Array;
  proof: Uint8Array;
}

export function readShuffleProof(reader: ByteReader) {
  return {
    aPrime: readPoint(reader),
    bPrime: [readPoint(reader), readPoint(reader)],
    kA: readScalar(reader),
    kB: readScalar(reader),
  };
}

export function applyKeepList(
  commitment: Point[],
  keepList: Uint8Array,
  ballotCount: number,
): Point[] {
  const flags = Array.from(
    { length: 8 * keepList.length },
    (_, index) => (keepList[index >> 3]! >> (index & 7)) & 1,
  );
  requireCheck(
    !flags.includes(1, commitment.length),
    "encoding",
    "the keep list sets a flag beyond the roll",
  );
  const flaggedPoints = commitment.filter((_, index) => flags[index]);
  requireCheck(
    flaggedPoints.length === ballotCount,
    "encoding",
    `the keep list sets ${flaggedPoints.length} flags, expected ${ballotCount}`,
  );
  return flaggedPoints;
}

/** The caller verifies the commitment's own proof. */
export function verifyShuffle(input: ShuffleInput): void {
  const { aPrime, bPrime, kA, kB } = decodeValue(input.proof, readShuffleProof);
  const publicKey = [G, decodeValue(input.electionKey, readPoint)];
  const { kE, u, w, wPrime } = runAsCheck("shuffle.encoding", () => {
    const reply = decodeRecords(input.reply, readScalar);
    return {
      kE: reply,
      u: applyKeepList(decodeRecords(input.commitment, readPoint), input.keepList, reply.length),
      w: decodeCiphertexts(input.inputList),
      wPrime: decodeCiphertexts(input.outputList),
    };
  });
  const negatedKE = kE.map((scalar) => -scalar);

  const rho = computeRho(input.electionId);
  const h = deriveGenerators(rho, u.length);
  const seed = queryOracle(rho, [G, h, u, publicKey, w, wPrime]);
  const e = deriveExponents(seed, u.length);
  const v = reduceToScalar(queryOracle(rho, [seed, [aPrime, bPrime]]));
  const a = sumTerms(zipTerms(e, u));

  requireEquation("ccpos.opening", [[v, a], [1n, aPrime], [-kA, G], ...zipTerms(negatedKE, h)]);
  ["ccpos.first_points", "ccpos.second_points"].forEach((check, component) =>
    requireEquation(check, [
      [v, sumTerms(zipTerms(e, w[component]!))],
      [1n, bPrime[component]!],
      [kB, publicKey[component]!],
      ...zipTerms(negatedKE, wPrime[component]!),
    ]),
  );
}
