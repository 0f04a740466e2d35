/** Content-addressed blobs: docs/specification/log.md. */
import { createHash } from "node:crypto";
import {
  type ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  hex,
} from "../../protocol/encoding";
import { splitRange } from "./records";

const MAXIMUM_CHUNK_BYTE_COUNT = 2 ** 20;

export interface BlobDimensions {
  recordSize: number;
  recordCount: number;
}

export interface BlobReference extends BlobDimensions {
  /** In hexadecimal, like every hash that the state compares. */
  id: string;
}

export function readHexHash(reader: ByteReader): string {
  return hex.encode(reader.readHash());
}

export function readBlobReference(reader: ByteReader): BlobReference {
  return {
    id: readHexHash(reader),
    recordSize: reader.readUint(4),
    recordCount: reader.readUint(4),
  };
}

export function encodeDimensions({ recordSize, recordCount }: BlobDimensions): Uint8Array {
  return concatBytes(encodeUint(recordSize, 4), encodeUint(recordCount, 4));
}

export function encodeDescriptorHeader(dimensions: BlobDimensions): Uint8Array {
  return concatBytes(encodeLabel("blob"), encodeDimensions(dimensions));
}

export function getChunkRecordCount(recordSize: number): number {
  let recordCount = 1;
  while (2 * recordCount * recordSize <= MAXIMUM_CHUNK_BYTE_COUNT) recordCount *= 2;
  return recordCount;
}

export function listChunkRanges({ recordSize, recordCount }: BlobDimensions): [number, number][] {
  return [...splitRange(0, recordCount, getChunkRecordCount(recordSize))];
}

/** OpenSSL hashes a chunk ten times as fast as JavaScript does. */
export function hashChunk(chunk: Uint8Array): Uint8Array {
  return createHash("sha256").update(chunk).digest();
}

/** Returns the path of the descriptor, then those of the chunks. */
export function listBlobPaths(reference: BlobReference): string[] {
  const names = ["descriptor", ...listChunkRanges(reference).keys()];
  return names.map((name) => `blob/${reference.id}/${name}`);
}

export function computeBlobId(
  dimensions: BlobDimensions,
  encodeRecords: (startIndex: number, endIndex: number) => Uint8Array,
): string {
  const chunkHashes = listChunkRanges(dimensions).map((range) =>
    hashChunk(encodeRecords(...range)),
  );
  return hex.encode(computeHash(encodeDescriptorHeader(dimensions), Buffer.concat(chunkHashes)));
}
