/** The PRG, the random oracle and the generators of docs/specification/proofs.md. */
import { createHash } from "node:crypto";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import {
  computeHash,
  concatBytes,
  encodeUint,
  HASH_BYTE_COUNT,
  hex,
} from "../../protocol/encoding";
import { encodePoint } from "../../protocol/group";
import { BASE_FIELD, tryLiftCoordinate } from "../math/points";
import { hashTree, type StreamedTree, streamTree } from "./byte-tree";

const STATISTICAL_BIT_COUNT = 100;
const CHALLENGE_BIT_COUNT = 256;
const EXPONENT_BIT_COUNT = 152;
const GROUP_DESCRIPTION =
  "com.verificatum.arithm.ECqPGroup(P-256)::00000000020100000020636f6d2e766572696669636174756d" +
  "2e61726974686d2e4543715047726f75700100000005502d323536";

/** Returns a function that gives the next draw of `bitCount` bits, from draw `startIndex` on. */
function createPrg(seed: Uint8Array, bitCount: number, startIndex = 0): () => bigint {
  const byteCount = Math.ceil(bitCount / 8);
  const startOffset = startIndex * byteCount;
  let counter = Math.floor(startOffset / HASH_BYTE_COUNT);
  const hashNextBlock = () => computeHash(seed, encodeUint(counter++, 4));
  let buffer = hashNextBlock().subarray(startOffset % HASH_BYTE_COUNT);
  return () => {
    while (buffer.length < byteCount) {
      buffer = concatBytes(buffer, hashNextBlock());
    }
    const draw = bytesToNumberBE(buffer.subarray(0, byteCount));
    buffer = buffer.subarray(byteCount);
    return BigInt.asUintN(bitCount, draw);
  };
}

export function deriveExponents(seed: Uint8Array, count: number, startIndex = 0): bigint[] {
  return Array.from({ length: count }, createPrg(seed, EXPONENT_BIT_COUNT, startIndex));
}

export function computeRho(electionId: Uint8Array): Uint8Array {
  return hashTree([
    "3.1.0",
    `mixvote${hex.encode(electionId)}.default`,
    encodeUint(STATISTICAL_BIT_COUNT, 4),
    encodeUint(CHALLENGE_BIT_COUNT, 4),
    encodeUint(EXPONENT_BIT_COUNT, 4),
    "SHA-256",
    GROUP_DESCRIPTION,
    "SHA-256",
  ]);
}

export async function queryOracle(rho: Uint8Array, tree: StreamedTree): Promise<Uint8Array> {
  const hash = createHash("sha256").update(encodeUint(CHALLENGE_BIT_COUNT, 4)).update(rho);
  for await (const part of streamTree(tree)) hash.update(part);
  return computeHash(hash.digest(), encodeUint(0, 4));
}

/** Returns the records of the generators that a range of draws from `PRG(seed)` gives. */
export function drawGenerators(input: { seed: Uint8Array; range: [number, number] }): Uint8Array {
  const [startIndex, endIndex] = input.range;
  const drawInteger = createPrg(input.seed, BASE_FIELD.BITS + STATISTICAL_BIT_COUNT, startIndex);
  const points = Array.from({ length: endIndex - startIndex }, drawInteger).map(tryLiftCoordinate);
  return Buffer.concat(points.flatMap((point) => (point ? [encodePoint(point)] : [])));
}
