/** Random access to lists that need not fit in memory. */

/** Records of one size. Every returned byte is authenticated. */
export interface RecordList {
  readonly recordSize: number;
  readonly recordCount: number;
  /** Returns the records from `startIndex` up to, but excluding, `endIndex`, in a new buffer. */
  readRecords(startIndex: number, endIndex: number): Promise<Uint8Array>;
}

/** The first points and the second points of a list of ciphertexts. */
export type CiphertextLists = [first: RecordList, second: RecordList];

/** Yields consecutive ranges of at most `maximumLength` indexes, each without its end. */
export function* splitRange(
  startIndex: number,
  endIndex: number,
  maximumLength: number,
): Generator<[startIndex: number, endIndex: number]> {
  for (let index = startIndex; index < endIndex; index += maximumLength) {
    yield [index, Math.min(index + maximumLength, endIndex)];
  }
}

export function sliceRecords(list: RecordList, startIndex: number, endIndex: number): RecordList {
  return {
    recordSize: list.recordSize,
    recordCount: endIndex - startIndex,
    readRecords: (start, end) => list.readRecords(startIndex + start, startIndex + end),
  };
}

/** Returns the `byteCount` bytes at `offset` of each record. */
export function selectField(list: RecordList, offset: number, byteCount: number): RecordList {
  return {
    recordSize: byteCount,
    recordCount: list.recordCount,
    async readRecords(startIndex, endIndex) {
      const records = await list.readRecords(startIndex, endIndex);
      const fields = new Uint8Array((endIndex - startIndex) * byteCount);
      for (let index = 0; index < endIndex - startIndex; index++) {
        const start = index * list.recordSize + offset;
        fields.set(records.subarray(start, start + byteCount), index * byteCount);
      }
      return fields;
    },
  };
}

export function splitCiphertexts(list: RecordList): CiphertextLists {
  const ballotCount = list.recordCount / 2;
  return [sliceRecords(list, 0, ballotCount), sliceRecords(list, ballotCount, 2 * ballotCount)];
}

export function wrapRecords(bytes: Uint8Array, recordSize: number): RecordList {
  return {
    recordSize,
    recordCount: bytes.length / recordSize,
    readRecords: async (startIndex, endIndex) =>
      new Uint8Array(bytes.subarray(startIndex * recordSize, endIndex * recordSize)),
  };
}

export function readAllRecords(list: RecordList): Promise<Uint8Array> {
  return list.readRecords(0, list.recordCount);
}

export async function* readSegments(
  list: RecordList,
  segmentLength: number,
): AsyncGenerator<{ startIndex: number; records: Uint8Array }> {
  for (const [startIndex, endIndex] of splitRange(0, list.recordCount, segmentLength)) {
    yield { startIndex, records: await list.readRecords(startIndex, endIndex) };
  }
}

/** Reads by byte offset, for a blob whose fields ignore its record boundaries. */
export async function readByteRange(
  list: RecordList,
  startOffset: number,
  endOffset: number,
): Promise<Uint8Array> {
  const { recordSize } = list;
  const records = await list.readRecords(
    Math.floor(startOffset / recordSize),
    Math.ceil(endOffset / recordSize),
  );
  const skippedCount = startOffset % recordSize;
  return records.subarray(skippedCount, skippedCount + endOffset - startOffset);
}
