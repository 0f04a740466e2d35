/** Content-addressed blobs: docs/specification/log.md. */
import { createHash } from "node:crypto";
import {
  ByteReader,
  computeHash,
  concatBytes,
  encodeLabel,
  encodeUint,
  equalBytes,
  HASH_BYTE_COUNT,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import { readAllRecords, type RecordList, splitRange } from "./records";
import type { BoardSource } from "./source";

const MAXIMUM_CHUNK_BYTE_COUNT = 2 ** 20;
const MAXIMUM_DESCRIPTOR_BYTE_COUNT = 2 ** 20;
/** Enough for two ranges that advance together, neither of them aligned with the chunks. */
const CACHED_CHUNK_COUNT = 4;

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

function encodeDescriptorHeader(dimensions: BlobDimensions): Uint8Array {
  return concatBytes(encodeLabel("blob"), encodeDimensions(dimensions));
}

function getChunkRecordCount(recordSize: number): number {
  let recordCount = 1;
  while (2 * recordCount * recordSize <= MAXIMUM_CHUNK_BYTE_COUNT) recordCount *= 2;
  return recordCount;
}

function listChunkRanges({ recordSize, recordCount }: BlobDimensions): [number, number][] {
  return [...splitRange(0, recordCount, getChunkRecordCount(recordSize))];
}

/** OpenSSL hashes a chunk ten times as fast as JavaScript does. */
function hashChunk(chunk: Uint8Array): Uint8Array {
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

async function readChunkHashes(
  source: BoardSource,
  path: string,
  reference: BlobReference,
): Promise<Uint8Array[]> {
  const { id, recordSize, recordCount } = reference;
  const chunkCount = listChunkRanges(reference).length;
  const header = encodeDescriptorHeader(reference);
  const descriptor = await source.readFile(path, MAXIMUM_DESCRIPTOR_BYTE_COUNT);
  const reader = new ByteReader(descriptor);
  requireCheck(
    hex.encode(computeHash(descriptor)) === id &&
      descriptor.length === header.length + HASH_BYTE_COUNT * chunkCount &&
      equalBytes(reader.readBytes(header.length), header),
    "blob.descriptor",
    `${path} does not match its id and ${recordCount} records of ${recordSize} bytes`,
  );
  return Array.from({ length: chunkCount }, () => reader.readHash());
}

/** Opens a blob whose dimensions the state has checked. Chunks are read when they are needed. */
export async function openBlob(source: BoardSource, reference: BlobReference): Promise<RecordList> {
  const { recordSize, recordCount } = reference;
  const [descriptorPath, ...chunkPaths] = listBlobPaths(reference);
  const chunkHashes = await readChunkHashes(source, descriptorPath!, reference);
  const chunkRanges = listChunkRanges(reference);
  const chunkRecordCount = getChunkRecordCount(recordSize);
  const cachedChunks = new Map<number, Uint8Array>();

  async function readChunk(chunkIndex: number): Promise<Uint8Array> {
    if (cachedChunks.has(chunkIndex)) return cachedChunks.get(chunkIndex)!;
    const path = chunkPaths[chunkIndex]!;
    const [startIndex, endIndex] = chunkRanges[chunkIndex]!;
    const byteCount = (endIndex - startIndex) * recordSize;
    const chunk = await source.readFile(path, byteCount);
    requireCheck(
      chunk.length === byteCount && equalBytes(hashChunk(chunk), chunkHashes[chunkIndex]!),
      "blob.chunk",
      `${path} does not match its descriptor`,
    );
    cachedChunks.set(chunkIndex, chunk);
    if (cachedChunks.size > CACHED_CHUNK_COUNT) cachedChunks.delete([...cachedChunks.keys()][0]!);
    return chunk;
  }

  async function readRecords(startIndex: number, endIndex: number): Promise<Uint8Array> {
    const records = new Uint8Array((endIndex - startIndex) * recordSize);
    for (let offset = 0; offset < records.length;) {
      const index = startIndex + offset / recordSize;
      const chunk = await readChunk(Math.floor(index / chunkRecordCount));
      const chunkOffset = (index % chunkRecordCount) * recordSize;
      const part = chunk.subarray(chunkOffset, chunkOffset + records.length - offset);
      if (part.length === 0) throw new RangeError(`record ${index} exceeds blob ${reference.id}`);
      records.set(part, offset);
      offset += part.length;
    }
    return records;
  }

  return { recordSize, recordCount, readRecords };
}

export async function readBlob(source: BoardSource, reference: BlobReference): Promise<Uint8Array> {
  return readAllRecords(await openBlob(source, reference));
}

/** Checks every chunk, and keeps none. */
export async function verifyBlob(source: BoardSource, reference: BlobReference): Promise<void> {
  const blob = await openBlob(source, reference);
  for (const range of listChunkRanges(reference)) await blob.readRecords(...range);
}
