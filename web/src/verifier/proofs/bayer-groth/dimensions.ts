/** The dimensions and the byte layout of a proof: docs/specification/shuffle.md. */
import { POINT_BYTE_COUNT, SCALAR_FIELD } from "../../../protocol/group";

const MAXIMUM_ROW_COUNT = 64;
export const PROOF_RECORD_BYTE_COUNT = 32;

/** `N` ballots fill `m` rows of `n` columns. `r` rounds leave `l` rows. */
export type Dimensions = Record<"N" | "m" | "n" | "r" | "l", number>;

export function computeDimensions(N: number, roundLimit: number): Dimensions {
  let m = 1;
  while (m * m < N && m < MAXIMUM_ROW_COUNT) m *= 2;
  const r = Math.min(roundLimit, Math.log2(m));
  return { N, m, n: Math.max(2, Math.ceil(N / m)), r, l: m / 2 ** r };
}

/** `kF` is most of a proof, and is read in parts. The head precedes it, and the tail follows it. */
export function computeLayout({ m, n, r, l }: Dimensions) {
  const pointCount = m > 1 ? 5 * m + 6 * r + l + 7 : 9;
  const headScalarCount = m > 1 ? 4 * n + 3 : 2 * n;
  const kFOffset = POINT_BYTE_COUNT * pointCount + SCALAR_FIELD.BYTES * headScalarCount;
  const tailOffset = kFOffset + SCALAR_FIELD.BYTES * l * n;
  const paddingOffset = tailOffset + SCALAR_FIELD.BYTES * (l + 3);
  const recordCount = Math.ceil(paddingOffset / PROOF_RECORD_BYTE_COUNT);
  return { kFOffset, tailOffset, recordCount };
}
