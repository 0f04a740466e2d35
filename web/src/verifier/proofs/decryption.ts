/** Aggregate shares, plaintexts and decryption shares: docs/specification/proofs.md. */
import {
  type ByteReader,
  computeHash,
  encodeLabel,
  equalBytes,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import { type Point, SCALAR_FIELD } from "../../protocol/group";
import type { Role } from "../election";
import { type Failure, findFailure, runAsCheck } from "../failure";
import { sumTerms, type Term, zipTerms } from "../math/multiplication";
import { decodeCiphertexts, decodeRecords, decodeValue, readPoint } from "../math/points";
import {
  areSatisfied,
  requireBatchAgreement,
  requireEquation,
  requireEquations,
} from "./equations";
import { deriveExponents } from "./oracle";
import { buildChaumPedersenEquations, readChaumPedersenProof } from "./sigma";

export interface AuthoredProof {
  role: Role;
  index: number;
  authorHash: Uint8Array;
  verificationKey: Uint8Array;
  proof: Uint8Array;
}

export interface PlaintextsInput {
  /** The shard's first points, then its second points. */
  ciphertexts: Uint8Array;
  plaintexts: Uint8Array;
  claimHash: Uint8Array;
  aggregateShares: AuthoredProof[];
  thresholds: Record<Role, number>;
}

/** Plaintexts with too few valid aggregate shares are not proven, and have no failure either. */
export interface PlaintextsVerdict {
  shareFailures: (Failure | undefined)[];
  isProven: boolean;
  failure?: Failure;
}

export interface DecryptionShareInput extends AuthoredProof {
  ciphertexts: Uint8Array;
  share: Uint8Array;
}

export function readAggregateShare(reader: ByteReader) {
  return { product: readPoint(reader), proof: readChaumPedersenProof(reader) };
}

export function readDecryptionProof(reader: ByteReader) {
  return { shareHash: reader.readHash(), proof: readChaumPedersenProof(reader) };
}

/** Gives each point of one committee its Lagrange coefficient at 0. */
function buildInterpolationTerms(shares: { index: number; product: Point }[]): Term[] {
  return shares.map(({ index, product }) => {
    let numerator = 1n;
    let denominator = 1n;
    for (const other of shares.filter((share) => share.index !== index)) {
      numerator = SCALAR_FIELD.create(numerator * BigInt(other.index + 1));
      denominator = SCALAR_FIELD.create(denominator * BigInt(other.index - index));
    }
    return [SCALAR_FIELD.div(numerator, denominator), product];
  });
}

export function checkPlaintexts(input: PlaintextsInput): PlaintextsVerdict {
  const [firstPoints, secondPoints] = decodeCiphertexts(input.ciphertexts);
  const seed = computeHash(encodeLabel("aggregate-weights"), input.claimHash);
  const weights = deriveExponents(seed, firstPoints.length);
  const base = sumTerms(zipTerms(weights, firstPoints));

  const shares = input.aggregateShares.map((share) => {
    const { product, proof } = decodeValue(share.proof, readAggregateShare);
    const context = computeHash(encodeLabel("aggregate-share"), share.authorHash, seed);
    const publicKey = decodeValue(share.verificationKey, readPoint);
    const equations = buildChaumPedersenEquations(proof, context, { publicKey, base, product });
    return { ...share, product, equations };
  });
  const areAllValid = areSatisfied(shares.flatMap((share) => share.equations));
  const shareFailures = shares.map(({ equations }) =>
    areAllValid ? undefined : findFailure(() => requireEquations("aggregate.proof", equations)),
  );
  if (!areAllValid) {
    requireBatchAgreement(
      shareFailures.some(Boolean),
      `the aggregate shares for the entry ${hex.encode(input.claimHash)}`,
    );
  }

  const combination: Term[] = [];
  for (const [role, threshold] of Object.entries(input.thresholds)) {
    const validShares = shares.filter(
      (share, index) => share.role === role && !shareFailures[index],
    );
    if (validShares.length < threshold) return { shareFailures, isProven: false };
    combination.push(...buildInterpolationTerms(validShares.slice(0, threshold)));
  }
  const failure = findFailure(() => {
    const plaintexts = runAsCheck("plaintexts.encoding", () =>
      decodeRecords(input.plaintexts, readPoint),
    );
    const differences = plaintexts.map((point, index) => point.subtract(secondPoints[index]!));
    requireEquation("plaintexts.aggregate", [
      [1n, sumTerms(zipTerms(weights, differences))],
      ...combination,
    ]);
  });
  return { shareFailures, isProven: !failure, failure };
}

export function verifyDecryptionShare(input: DecryptionShareInput): void {
  const { shareHash, proof } = decodeValue(input.proof, readDecryptionProof);
  const sharePoints = runAsCheck("share.encoding", () => decodeRecords(input.share, readPoint));
  requireCheck(
    equalBytes(computeHash(input.share), shareHash),
    "share.hash",
    "the records do not hash to share_hash",
  );
  const context = computeHash(
    encodeLabel("decryption-share"),
    input.authorHash,
    input.verificationKey,
    computeHash(input.ciphertexts),
    shareHash,
  );
  const weights = deriveExponents(context, sharePoints.length);
  const statement = {
    publicKey: decodeValue(input.verificationKey, readPoint),
    base: sumTerms(zipTerms(weights, decodeCiphertexts(input.ciphertexts)[0])),
    product: sumTerms(zipTerms(weights, sharePoints)),
  };
  requireEquations("share.proof", buildChaumPedersenEquations(proof, context, statement));
}
