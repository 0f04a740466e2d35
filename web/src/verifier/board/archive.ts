/** The file list of an archive directory: docs/specification/log.md. */
import { MAXIMUM_NOTE_BYTE_COUNT } from "../../protocol/checkpoint";
import { equalBytes, requireCheck, utf8ToBytes } from "../../protocol/encoding";
import { type BlobReference, listBlobPaths } from "./blobs";
import type { BoardSource } from "./source";
import type { TiledLog } from "./tiled-log";

interface VerifiedBoard {
  /** The canonical note of the log's checkpoint. */
  note: string;
  log: TiledLog;
  blobs: BlobReference[];
}

async function verifyEarlierTile(source: BoardSource, log: TiledLog, path: string): Promise<void> {
  const expectedBytes = await log.computePartialTile(path);
  requireCheck(expectedBytes, "file.unexpected", `${path} is not a file of the board`);
  requireCheck(
    equalBytes(await source.readFile(path, expectedBytes.length), expectedBytes),
    "log.tile",
    `${path} is not a prefix of the certified tile`,
  );
}

/**
 * Checks every file name, and the bytes that readers of the log skip: partial tiles of earlier
 * checkpoints, and signature lines of unknown keys. Returns the number of files.
 */
export async function verifyArchiveFiles(
  source: BoardSource,
  actualPaths: string[],
  { note, log, blobs }: VerifiedBoard,
): Promise<number> {
  const blobPaths = blobs.flatMap(listBlobPaths);
  const remainingPaths = new Set(actualPaths);
  for (const path of new Set(["manifest.json", "checkpoint", ...log.listPaths(), ...blobPaths])) {
    requireCheck(remainingPaths.delete(path), "file.missing", `the archive lacks ${path}`);
  }
  for (const path of remainingPaths) await verifyEarlierTile(source, log, path);
  requireCheck(
    equalBytes(await source.readFile("checkpoint", MAXIMUM_NOTE_BYTE_COUNT), utf8ToBytes(note)),
    "checkpoint.encoding",
    "the file checkpoint is not the canonical note, with only replicas' signatures in ascending order",
  );
  return actualPaths.length;
}
