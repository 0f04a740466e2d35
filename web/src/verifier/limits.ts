import { requireCheck } from "../protocol/encoding";

/** A worker holds all points of one Terelius-Wikström proof as objects, which must fit in its heap. */
export const MAXIMUM_TERELIUS_WIKSTROM_ROLL_SIZE = 250_000;

export function requireFileSize(path: string, byteCount: number, maximumByteCount: number): void {
  requireCheck(
    byteCount <= maximumByteCount,
    "file.size",
    `${path} exceeds ${maximumByteCount} bytes`,
  );
}
