/** Content-addressed blobs: docs/specification/log.md. */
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
import type { BoardSource } from "./source";

const MAXIMUM_CHUNK_BYTE_COUNT = 2 ** 20;
const MAXIMUM_DESCRIPTOR_BYTE_COUNT = 2 ** 20;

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

function getChunkByteCount(recordSize: number): number {
  let byteCount = recordSize;
  while (2 * byteCount <= MAXIMUM_CHUNK_BYTE_COUNT) byteCount *= 2;
  return byteCount;
}

/** Returns the path of the descriptor, then those of the chunks. */
export function listBlobPaths({ id, recordSize, recordCount }: BlobReference): string[] {
  const chunkCount = Math.ceil((recordSize * recordCount) / getChunkByteCount(recordSize));
  return ["descriptor", ...Array(chunkCount).keys()].map((name) => `blob/${id}/${name}`);
}

function splitChunks(content: Uint8Array, recordSize: number): Uint8Array[] {
  const chunkByteCount = getChunkByteCount(recordSize);
  return Array.from({ length: Math.ceil(content.length / chunkByteCount) }, (_, index) =>
    content.subarray(index * chunkByteCount, (index + 1) * chunkByteCount),
  );
}

export function computeBlobId(content: Uint8Array, recordSize: number): string {
  const header = encodeDescriptorHeader({ recordSize, recordCount: content.length / recordSize });
  const chunkHashes = splitChunks(content, recordSize).map((chunk) => computeHash(chunk));
  return hex.encode(computeHash(header, ...chunkHashes));
}

/** Returns the authenticated records of a blob whose dimensions the state has checked. */
export async function readBlob(source: BoardSource, reference: BlobReference): Promise<Uint8Array> {
  const { id, recordSize, recordCount } = reference;
  const content = new Uint8Array(recordSize * recordCount);
  const chunks = splitChunks(content, recordSize);
  const header = encodeDescriptorHeader(reference);
  const descriptorByteCount = header.length + HASH_BYTE_COUNT * chunks.length;
  const [descriptorPath, ...chunkPaths] = listBlobPaths(reference);
  const descriptor = await source.readFile(descriptorPath!, MAXIMUM_DESCRIPTOR_BYTE_COUNT);
  const reader = new ByteReader(descriptor);
  requireCheck(
    hex.encode(computeHash(descriptor)) === id &&
      descriptor.length === descriptorByteCount &&
      equalBytes(reader.readBytes(header.length), header),
    "blob.descriptor",
    `${descriptorPath} does not match its id and ${recordCount} records of ${recordSize} bytes`,
  );
  for (const [index, chunk] of chunks.entries()) {
    const path = chunkPaths[index]!;
    const bytes = await source.readFile(path, chunk.length);
    requireCheck(
      bytes.length === chunk.length && equalBytes(computeHash(bytes), reader.readHash()),
      "blob.chunk",
      `${path} does not match its descriptor`,
    );
    chunk.set(bytes);
  }
  return content;
}
