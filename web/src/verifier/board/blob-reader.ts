import {
  ByteReader,
  computeHash,
  equalBytes,
  HASH_BYTE_COUNT,
  hex,
  requireCheck,
} from "../../protocol/encoding";
import {
  type BlobReference,
  encodeDescriptorHeader,
  getChunkRecordCount,
  hashChunk,
  listBlobPaths,
  listChunkRanges,
} from "./blobs";
import { readAllRecords, type RecordList } from "./records";
import { type BoardSource, decodeFile } from "./source";

const MAXIMUM_DESCRIPTOR_BYTE_COUNT = 2 ** 20;
const MAXIMUM_CACHE_BYTE_COUNT = 64 * 2 ** 20;

interface Chunk {
  path: string;
  byteCount: number;
  hash: Uint8Array;
  /** Whether the source has served a matching copy. */
  isVerified: boolean;
}

/** Reads and authenticates blobs whose dimensions the state has checked, chunk by chunk. */
export class BlobReader {
  private readonly chunksByReference = new Map<string, Promise<Chunk[]>>();
  /** In the order of their first use. */
  private readonly cache = new Map<Chunk, Promise<Uint8Array>>();
  private cacheByteCount = 0;

  constructor(private readonly source: BoardSource) {}

  async openBlob(reference: BlobReference): Promise<RecordList> {
    const { id, recordSize, recordCount } = reference;
    const chunks = await this.listChunks(reference);
    const chunkRecordCount = getChunkRecordCount(recordSize);
    const readRecords = async (startIndex: number, endIndex: number) => {
      if (endIndex > recordCount) throw new RangeError(`endIndex ${endIndex} exceeds blob ${id}`);
      const records = new Uint8Array((endIndex - startIndex) * recordSize);
      for (let offset = 0; offset < records.length;) {
        const index = startIndex + offset / recordSize;
        const chunk = await this.readChunk(chunks[Math.floor(index / chunkRecordCount)]!);
        const chunkOffset = (index % chunkRecordCount) * recordSize;
        const part = chunk.subarray(chunkOffset, chunkOffset + records.length - offset);
        records.set(part, offset);
        offset += part.length;
      }
      return records;
    };
    return { recordSize, recordCount, readRecords };
  }

  async readBlob(reference: BlobReference): Promise<Uint8Array> {
    return readAllRecords(await this.openBlob(reference));
  }

  /** Checks the chunks that nothing has read. */
  async verifyBlob(reference: BlobReference): Promise<void> {
    for (const chunk of await this.listChunks(reference)) {
      if (!chunk.isVerified) await this.readChunk(chunk);
    }
  }

  private listChunks(reference: BlobReference): Promise<Chunk[]> {
    const key = [reference.id, reference.recordSize, reference.recordCount].join();
    const chunks = this.chunksByReference.get(key) ?? this.loadDescriptor(reference);
    this.chunksByReference.set(key, chunks);
    return chunks;
  }

  private async loadDescriptor(reference: BlobReference): Promise<Chunk[]> {
    const { id, recordSize, recordCount } = reference;
    const [path, ...chunkPaths] = listBlobPaths(reference);
    const header = encodeDescriptorHeader(reference);
    const hashReader = await decodeFile(
      this.source,
      path!,
      MAXIMUM_DESCRIPTOR_BYTE_COUNT,
      (descriptor) => {
        const reader = new ByteReader(descriptor);
        requireCheck(
          hex.encode(computeHash(descriptor)) === id &&
            descriptor.length === header.length + HASH_BYTE_COUNT * chunkPaths.length &&
            equalBytes(reader.readBytes(header.length), header),
          "blob.descriptor",
          `${path} does not match its id and ${recordCount} records of ${recordSize} bytes`,
        );
        return reader;
      },
    );
    return listChunkRanges(reference).map(([startIndex, endIndex], chunkIndex) => ({
      path: chunkPaths[chunkIndex]!,
      byteCount: (endIndex - startIndex) * recordSize,
      hash: hashReader.readHash(),
      isVerified: false,
    }));
  }

  private readChunk(chunk: Chunk): Promise<Uint8Array> {
    const cachedBytes = this.cache.get(chunk);
    if (cachedBytes) return cachedBytes;
    const bytes = this.loadChunk(chunk);
    this.cache.set(chunk, bytes);
    this.cacheByteCount += chunk.byteCount;
    for (const oldestChunk of this.cache.keys()) {
      if (this.cacheByteCount <= MAXIMUM_CACHE_BYTE_COUNT) break;
      this.cache.delete(oldestChunk);
      this.cacheByteCount -= oldestChunk.byteCount;
    }
    return bytes;
  }

  private loadChunk(chunk: Chunk): Promise<Uint8Array> {
    return decodeFile(this.source, chunk.path, chunk.byteCount, (bytes) => {
      requireCheck(
        bytes.length === chunk.byteCount && equalBytes(hashChunk(bytes), chunk.hash),
        "blob.chunk",
        `${chunk.path} does not match its descriptor`,
      );
      chunk.isVerified = true;
      return bytes;
    });
  }
}
