/** Changes to the fields of a proof. */
import { concatBytes } from "../../src/protocol/encoding";
import {
  encodePoint,
  encodeScalar,
  GENERATOR,
  reduceToScalar,
  SCALAR_FIELD,
} from "../../src/protocol/group";
import { decodePoint } from "../../src/verifier/math/points";

/** Returns another valid encoding of a point or a scalar. */
export function incrementField(bytes: Uint8Array): Uint8Array {
  return bytes.length === 33
    ? encodePoint(decodePoint(bytes).add(GENERATOR))
    : encodeScalar(SCALAR_FIELD.add(reduceToScalar(bytes), 1n));
}

export function replaceBytes(
  bytes: Uint8Array,
  offset: number,
  replacement: Uint8Array,
): Uint8Array {
  return concatBytes(
    bytes.subarray(0, offset),
    replacement,
    bytes.subarray(offset + replacement.length),
  );
}
