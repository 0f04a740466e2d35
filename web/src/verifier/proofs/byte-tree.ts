/** The byte trees that the shuffle proofs hash: docs/specification/proofs.md. */
import { createHash } from "node:crypto";
import { utf8ToBytes } from "../../protocol/encoding";
import type { Point } from "../../protocol/group";
import { decodeRecords, readPoint } from "../math/points";

/** An array is a node, a bigint is a scalar or a coordinate, and a string or bytes are a leaf. */
export type ByteTree = ByteTree[] | Uint8Array | string | bigint | Point;

/** A tree in which an iterable stands for the subtree whose encoding it yields. */
export type StreamedTree = StreamedTree[] | ByteTree | AsyncIterable<Uint8Array>;

const NODE_TAG = 0;
const LEAF_TAG = 1;
const IDENTITY_COORDINATE = new Uint8Array(33).fill(0xff);

function encodeHeader(tag: number, count: number): Uint8Array {
  const header = Buffer.alloc(5, tag);
  header.writeUInt32BE(count, 1);
  return header;
}

export function encodeNodeHeader(childCount: number): Uint8Array {
  return encodeHeader(NODE_TAG, childCount);
}

function encodeTree(tree: ByteTree): Uint8Array {
  if (Array.isArray(tree)) {
    return Buffer.concat([encodeNodeHeader(tree.length), ...tree.map(encodeTree)]);
  }
  if (tree instanceof Uint8Array) return Buffer.concat([encodeHeader(LEAF_TAG, tree.length), tree]);
  if (typeof tree === "string") return encodeTree(utf8ToBytes(tree));
  if (typeof tree === "bigint") {
    return encodeTree(Buffer.from(tree.toString(16).padStart(66, "0"), "hex"));
  }
  if (tree.Z === 0n) return encodeTree([IDENTITY_COORDINATE, IDENTITY_COORDINATE]);
  const { x, y } = tree.toAffine();
  return encodeTree([x, y]);
}

/** Returns the concatenated trees of the points in `records`. */
export function encodePointTrees(records: Uint8Array): Uint8Array {
  return Buffer.concat(decodeRecords(records, (reader) => encodeTree(readPoint(reader))));
}

export async function* streamTree(tree: StreamedTree): AsyncGenerator<Uint8Array> {
  if (Array.isArray(tree)) {
    yield encodeNodeHeader(tree.length);
    for (const child of tree) yield* streamTree(child);
  } else if (typeof tree === "object" && Symbol.asyncIterator in tree) {
    yield* tree;
  } else {
    yield encodeTree(tree);
  }
}

export function hashTree(tree: ByteTree): Uint8Array {
  return createHash("sha256").update(encodeTree(tree)).digest();
}
