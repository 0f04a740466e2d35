/** Decoding in bulk. OpenSSL decompresses a point three times as fast as BigInt arithmetic does. */
import { ECDH } from "node:crypto";
import { ByteReader, requireCheck } from "../../protocol/encoding";
import { CURVE, type Point, POINT_BYTE_COUNT } from "../../protocol/group";

export const IDENTITY = CURVE.ZERO;
export const BASE_FIELD = CURVE.Fp;

export function tryDecompressPoint(bytes: Uint8Array): Point | undefined {
  if (bytes.every((byte) => byte === 0)) return IDENTITY;
  let digits;
  try {
    digits = ECDH.convertKey(bytes, "prime256v1", undefined, "hex", "uncompressed") as string;
  } catch {
    return undefined;
  }
  return CURVE.fromAffine({
    x: BigInt(`0x${digits.slice(2, 66)}`),
    y: BigInt(`0x${digits.slice(66)}`),
  });
}

/** Returns the point whose x is `integer` mod p and that has the smaller y, if there is one. */
export function tryLiftCoordinate(integer: bigint): Point | undefined {
  const x = BASE_FIELD.toBytes(BASE_FIELD.create(integer));
  const point = tryDecompressPoint(Uint8Array.of(2, ...x));
  return point && 2n * point.y > BASE_FIELD.ORDER ? point.negate() : point;
}

export function readPoint(reader: ByteReader): Point {
  const point = tryDecompressPoint(reader.readBytes(POINT_BYTE_COUNT));
  requireCheck(point, "encoding", `invalid point before offset ${reader.offset}`);
  return point;
}

export function decodeValue<T>(bytes: Uint8Array, readValue: (reader: ByteReader) => T): T {
  const reader = new ByteReader(bytes);
  const value = readValue(reader);
  reader.requireEnd();
  return value;
}

export function decodePoint(bytes: Uint8Array): Point {
  return decodeValue(bytes, readPoint);
}

export function decodeRecords<T>(bytes: Uint8Array, readRecord: (reader: ByteReader) => T): T[] {
  const reader = new ByteReader(bytes);
  const records = [];
  while (reader.offset < bytes.length) records.push(readRecord(reader));
  return records;
}

/** Returns the index of the first record that is no point, or is `O` although that is forbidden. */
export function findInvalidRecord(input: { records: Uint8Array; isIdentityAllowed: boolean }) {
  const index = decodeRecords(input.records, (reader) =>
    tryDecompressPoint(reader.readBytes(POINT_BYTE_COUNT)),
  ).findIndex((point) => !point || (point === IDENTITY && !input.isIdentityAllowed));
  return index < 0 ? undefined : index;
}
