import { requireCheck } from "../protocol/encoding";

export function requireFileSize(path: string, byteCount: number, maximumByteCount: number): void {
  requireCheck(
    byteCount <= maximumByteCount,
    "file.size",
    `${path} exceeds ${maximumByteCount} bytes`,
  );
}
