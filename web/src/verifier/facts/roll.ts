import { POINT_BYTE_COUNT } from "../../protocol/group";
import { ByteStringSet } from "../byte-string-set";

/** Counts the roll indexes whose key is also at another index, and lists the first of them. */
export function findRepeatedKeys(roll: Uint8Array, maximumSampleSize: number) {
  const size = roll.length / POINT_BYTE_COUNT;
  const getKey = (index: number) =>
    roll.subarray(index * POINT_BYTE_COUNT, (index + 1) * POINT_BYTE_COUNT);
  const keys = new ByteStringSet(POINT_BYTE_COUNT);
  const repeatedKeys = new ByteStringSet(POINT_BYTE_COUNT);
  for (let index = 0; index < size; index++) {
    if (!keys.add(getKey(index))) repeatedKeys.add(getKey(index));
  }
  const indexes: number[] = [];
  for (let index = 0; index < size && indexes.length < maximumSampleSize; index++) {
    if (repeatedKeys.has(getKey(index))) indexes.push(index);
  }
  return {
    size,
    repeated_key_count: size - keys.size + repeatedKeys.size,
    first_repeated_indexes: indexes,
  };
}
