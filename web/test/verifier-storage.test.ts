/** The second verifier's structures for large elections, against plain ones. */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { computeHash, concatBytes, encodeLabel, encodeUint, hex } from "../src/protocol/encoding";
import { BlobReader } from "../src/verifier/board/blob-reader";
import { computeBlobId, encodeDimensions } from "../src/verifier/board/blobs";
import { readByteRange } from "../src/verifier/board/records";
import { ByteStringSet } from "../src/verifier/byte-string-set";
import { findRepeatedKeys } from "../src/verifier/facts/roll";
import { mapConcurrently } from "../src/verifier/threads/pipeline";

const RECORD_SIZE = 33;
const CHUNK_RECORD_COUNT = 2 ** 14;

function createBlob(recordCount: number) {
  const content = new Uint8Array(
    createHash("shake128", { outputLength: RECORD_SIZE * recordCount }).digest(),
  );
  const chunks = [];
  for (let offset = 0; offset < content.length; offset += RECORD_SIZE * CHUNK_RECORD_COUNT) {
    chunks.push(content.slice(offset, offset + RECORD_SIZE * CHUNK_RECORD_COUNT));
  }
  const dimensions = { recordSize: RECORD_SIZE, recordCount };
  const descriptor = concatBytes(
    encodeLabel("blob"),
    encodeDimensions(dimensions),
    ...chunks.map((chunk) => computeHash(chunk)),
  );
  const files: Record<string, Uint8Array> = { descriptor, ...Object.fromEntries(chunks.entries()) };
  const source = { readFile: async (path: string) => files[path.split("/")[2]!]! };
  return {
    content,
    chunks,
    source,
    reference: { ...dimensions, id: hex.encode(computeHash(descriptor)) },
  };
}

test("a blob yields any range of bytes across its chunks", async () => {
  const { content, source, reference } = createBlob(5 * CHUNK_RECORD_COUNT + 7);
  const blob = await new BlobReader(source).openBlob(reference);
  const boundary = RECORD_SIZE * CHUNK_RECORD_COUNT;
  const offsets = [0, 1, boundary - 1, boundary, boundary + 40, content.length - 1, content.length];
  for (const start of offsets) {
    for (const end of offsets.filter((offset) => offset >= start)) {
      const bytes = await readByteRange(blob, start, end);
      assert.equal(Buffer.compare(bytes, content.subarray(start, end)), 0, `${start} to ${end}`);
    }
  }
  const encodeRecords = (start: number, end: number) =>
    content.subarray(start * RECORD_SIZE, end * RECORD_SIZE);
  assert.equal(computeBlobId(reference, encodeRecords), reference.id);
});

test("a blob yields no record of a chunk that differs from its descriptor", async () => {
  const { chunks, source, reference } = createBlob(CHUNK_RECORD_COUNT + 2);
  chunks[1]![RECORD_SIZE]! ^= 1;
  const blobs = new BlobReader(source);
  const blob = await blobs.openBlob(reference);
  await blob.readRecords(0, CHUNK_RECORD_COUNT);
  await assert.rejects(blobs.verifyBlob(reference), { check: "blob.chunk" });
  await assert.rejects(blob.readRecords(0, CHUNK_RECORD_COUNT + 1), { check: "blob.chunk" });
});

test("a ByteStringSet agrees with a Set beyond its first segment", () => {
  const actual = new ByteStringSet(4);
  const expected = new Set<number>();
  for (let step = 0; step < 200_000; step++) {
    const value = (step * step) % 150_001;
    assert.equal(actual.has(encodeUint(value, 4)), expected.has(value));
    assert.equal(actual.add(encodeUint(value, 4)), !expected.has(value));
    expected.add(value);
  }
  assert.equal(actual.size, 75_001);
});

test("finds every roll index whose key repeats", () => {
  const roll = concatBytes(...[1, 2, 3, 2, 4, 1, 2].map((byte) => new Uint8Array(33).fill(byte)));
  assert.deepEqual(findRepeatedKeys(roll, 4), {
    size: 7,
    repeated_key_count: 5,
    first_repeated_indexes: [0, 1, 3, 5],
  });
});

test("a failed read follows the results of all earlier items, with any number of threads", async () => {
  async function* readItems() {
    yield* [1, 2, 3];
    throw new Error("unreadable item");
  }
  for (const threadCount of [1, 2, 32]) {
    const results: number[] = [];
    await assert.rejects(async () => {
      const pairs = mapConcurrently(readItems(), threadCount, async (item) => 10 * item);
      for await (const [, result] of pairs) results.push(result);
    }, /unreadable item/);
    assert.deepEqual(results, [10, 20, 30]);
  }
});
