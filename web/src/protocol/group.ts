/** NIST P-256 with the protocol's encodings of points and scalars. */
import { weierstrass } from "@noble/curves/abstract/weierstrass.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { type ByteReader, requireCheck } from "./encoding";

/** The library's own P-256 object would add ECDSA and DER to the page. */
export const CURVE = weierstrass({
  p: 0xffffffff00000001000000000000000000000000ffffffffffffffffffffffffn,
  n: 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
  h: 1n,
  a: 0xffffffff00000001000000000000000000000000fffffffffffffffffffffffcn,
  b: 0x5ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604bn,
  Gx: 0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296n,
  Gy: 0x4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5n,
});
export const GENERATOR = CURVE.BASE;
export const SCALAR_FIELD = CURVE.Fn;
export const POINT_BYTE_COUNT = 33;
export type Point = typeof GENERATOR;

export function encodePoint(point: Point): Uint8Array {
  return point.is0() ? new Uint8Array(POINT_BYTE_COUNT) : point.toBytes(true);
}

export function tryDecodePoint(bytes: Uint8Array): Point | undefined {
  if (bytes.length !== POINT_BYTE_COUNT) return undefined;
  if (bytes.every((byte) => byte === 0)) return CURVE.ZERO;
  try {
    return CURVE.fromBytes(bytes);
  } catch {
    return undefined;
  }
}

export function readPoint(reader: ByteReader): Point {
  const point = tryDecodePoint(reader.readBytes(POINT_BYTE_COUNT));
  requireCheck(point, "encoding", `invalid point before offset ${reader.offset}`);
  return point;
}

export function encodeScalar(scalar: bigint): Uint8Array {
  return SCALAR_FIELD.toBytes(scalar);
}

export function readScalar(reader: ByteReader): bigint {
  const scalar = bytesToNumberBE(reader.readBytes(SCALAR_FIELD.BYTES));
  requireCheck(
    scalar < SCALAR_FIELD.ORDER,
    "encoding",
    `invalid scalar before offset ${reader.offset}`,
  );
  return scalar;
}

export function reduceToScalar(bytes: Uint8Array): bigint {
  return bytesToNumberBE(bytes) % SCALAR_FIELD.ORDER;
}

/** Throws if the platform has no secure generator; there is no fallback. */
export function generateRandomBytes(byteCount: number): Uint8Array {
  const bytes = new Uint8Array(byteCount);
  globalThis.crypto?.getRandomValues?.(bytes);
  requireCheck(
    bytes.some((byte) => byte !== bytes[0]),
    "randomness",
    "crypto.getRandomValues is missing or returns a constant",
  );
  return bytes;
}

export function generateScalar(): bigint {
  return reduceToScalar(generateRandomBytes(64));
}
