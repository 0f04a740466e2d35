/** Aggregate shares, plaintexts and decryption shares: docs/specification/proofs.md. */
import {
  type ByteReader,
  computeHash,
  encodeLabel,
  equalBytes,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import { encodePoint, type Point, SCALAR_FIELD } from "../../protocol/group";
import type { Role } from "../election";
import { type Failure, findFailure } from "../failure";
import { sumTerms, type Term, zipTerms } from "../math/multiplication";
import { decodePoint, decodeRecords, decodeValue, readPoint } from "../math/points";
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

export interface WeightedSegment {
  seed: Uint8Array;
  startIndex: number;
  records: Uint8Array;
}

/** Returns `sum of t_i·P_i` over a whole shard, for `t = exponents(seed)`. */
type WeightedSum = (seed: Uint8Array) => Promise<Point | undefined>;

export interface PlaintextsInput {
  /** The sealed list is accepted, so its points decode. */
  sumFirstPoints: WeightedSum;
  sumSecondPoints: WeightedSum;
  sumPlaintexts: WeightedSum;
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
  sumFirstPoints: WeightedSum;
  sumShare: WeightedSum;
  /** SHA-256 of the shard's first and second points, and of the share's records. */
  listHash: Uint8Array;
  shareHash: Uint8Array;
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

export function sumWeightedSegment({ seed, startIndex, records }: WeightedSegment): Uint8Array {
  const points = decodeRecords(records, readPoint);
  return encodePoint(sumTerms(zipTerms(deriveExponents(seed, points.length, startIndex), points)));
}

export async function checkPlaintexts(input: PlaintextsInput): Promise<PlaintextsVerdict> {
  const seed = computeHash(encodeLabel("aggregate-weights"), input.claimHash);
  const base = (await input.sumFirstPoints(seed))!;

  const shares = input.aggregateShares.map((share) => {
    const { product, proof } = decodeValue(share.proof, readAggregateShare);
    const context = computeHash(encodeLabel("aggregate-share"), share.authorHash, seed);
    const publicKey = decodePoint(share.verificationKey);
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
  const plaintextSum = await input.sumPlaintexts(seed);
  const secondPointSum = (await input.sumSecondPoints(seed))!;
  const failure = findFailure(() => {
    requireCheck(plaintextSum, "plaintexts.encoding", "a record is not a point");
    requireEquation("plaintexts.aggregate", [
      [1n, plaintextSum],
      [-1n, secondPointSum],
      ...combination,
    ]);
  });
  return { shareFailures, isProven: !failure, failure };
}

export async function checkDecryptionShare(
  input: DecryptionShareInput,
): Promise<Failure | undefined> {
  const { shareHash, proof } = decodeValue(input.proof, readDecryptionProof);
  const context = computeHash(
    encodeLabel("decryption-share"),
    input.authorHash,
    input.verificationKey,
    input.listHash,
    shareHash,
  );
  const publicKey = decodePoint(input.verificationKey);
  const base = (await input.sumFirstPoints(context))!;
  const product = await input.sumShare(context);
  return findFailure(() => {
    requireCheck(product, "share.encoding", "a record is not a point");
    requireCheck(
      equalBytes(input.shareHash, shareHash),
      "share.hash",
      "the records do not hash to share_hash",
    );
    requireEquations(
      "share.proof",
      buildChaumPedersenEquations(proof, context, { publicKey, base, product }),
    );
  });
}
