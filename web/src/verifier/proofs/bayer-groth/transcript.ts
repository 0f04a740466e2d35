/** Decodes a proof and derives its challenges: docs/specification/shuffle.md. */
import { createHash } from "node:crypto";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import {
  ByteReader,
  computeHash,
  encodeLabel,
  encodeString,
  encodeUint,
  requireCheck,
} from "../../../protocol/encoding";
import { type Point, readScalar, SCALAR_FIELD } from "../../../protocol/group";
import { readPoint } from "../../math/points";
import type { Dimensions } from "./dimensions";

const FORMAT_VERSION = 2;

export interface Statement {
  electionId: Uint8Array;
  authorHash: Uint8Array;
  electionKey: Uint8Array;
  dimensions: Dimensions;
  inputHash: Uint8Array;
  outputHash: Uint8Array;
}

export type ProofHead = ReturnType<typeof decodeHead>;
export type ProofTail = ReturnType<typeof decodeTail>;

/** Returns the initial `state`. */
export function hashStatement(statement: Statement): Uint8Array {
  const { N, m, n, r } = statement.dimensions;
  const context = computeHash(
    encodeLabel("bg-context"),
    encodeUint(FORMAT_VERSION, 2),
    statement.electionId,
    statement.authorHash,
    statement.electionKey,
    ...[N, m, n, r].map((value) => encodeUint(value, 4)),
    statement.inputHash,
  );
  return computeHash(encodeLabel("bg-statement"), context, statement.outputHash);
}

class FieldReader extends ByteReader {
  readPoint(): Point {
    return readPoint(this);
  }

  readPoints(count: number): Point[] {
    return Array.from({ length: count }, () => readPoint(this));
  }

  readScalar(): bigint {
    return readScalar(this);
  }

  readScalars(count: number): bigint[] {
    return Array.from({ length: count }, () => readScalar(this));
  }
}

/** Each challenge covers every field that was read before it. */
class TranscriptReader extends FieldReader {
  private hashedOffset = 0;

  constructor(
    bytes: Uint8Array,
    private state: Uint8Array,
  ) {
    super(bytes);
  }

  deriveChallenge(name: string): bigint {
    this.state = createHash("sha256")
      .update(encodeLabel("bg-state"))
      .update(this.state)
      .update(encodeString(name))
      .update(this.copyBytesSince(this.hashedOffset))
      .digest();
    this.hashedOffset = this.offset;
    const wide = [0, 1].map((index) =>
      computeHash(encodeLabel("bg-challenge"), this.state, encodeUint(index, 1)),
    );
    return 1n + (bytesToNumberBE(Buffer.concat(wide)) % (SCALAR_FIELD.ORDER - 1n));
  }
}

function readZeroArgument(reader: TranscriptReader, { m, n }: Dimensions) {
  return {
    /** `cP_1..cP_(m-1)` */
    cP: reader.readPoints(m - 1),
    lambda: reader.deriveChallenge("lambda"),
    omega: reader.deriveChallenge("omega"),
    cL0: reader.readPoint(),
    cRm: reader.readPoint(),
    /** Without `cZ_(m+1)`. */
    cZ: reader.readPoints(2 * m),
    e: reader.deriveChallenge("e"),
    kL: reader.readScalars(n),
    kR: reader.readScalars(n),
    kLr: reader.readScalar(),
    kRr: reader.readScalar(),
    kZr: reader.readScalar(),
  };
}

function readRound(reader: TranscriptReader) {
  return {
    cE0: reader.readPoint(),
    E0: reader.readPoints(2),
    cE2: reader.readPoint(),
    E2: reader.readPoints(2),
    u: reader.deriveChallenge("u"),
  };
}

/** Returns the fields before `kF` and all challenges, in the order of the proof. */
export function decodeHead(statement: Statement, bytes: Uint8Array) {
  const { m, n, r, l } = statement.dimensions;
  const reader = new TranscriptReader(bytes, hashStatement(statement));
  const head = {
    cA: reader.readPoints(m),
    x: reader.deriveChallenge("x"),
    cB: reader.readPoints(m),
    y: reader.deriveChallenge("y"),
    z: reader.deriveChallenge("z"),
    zero: m > 1 ? readZeroArgument(reader, statement.dimensions) : undefined,
    cV: reader.readPoints(3),
    t: reader.deriveChallenge("t"),
    kV: reader.readScalars(n),
    /** `kQ_1..kQ_(n-2)` */
    kQ: reader.readScalars(n - 2),
    kVr: reader.readScalar(),
    kQr: reader.readScalar(),
    rounds: Array.from({ length: r }, () => readRound(reader)),
    cF: reader.readPoints(l),
    cN: reader.readPoint(),
    F: reader.readPoints(2),
    v: reader.deriveChallenge("v"),
  };
  reader.requireEnd();
  return head;
}

/** `bytes` is the rest of the blob after `kF`. */
export function decodeTail({ l }: Dimensions, bytes: Uint8Array) {
  const reader = new FieldReader(bytes);
  const tail = {
    kFr: reader.readScalars(l),
    kM: reader.readScalar(),
    kMr: reader.readScalar(),
    kTau: reader.readScalar(),
  };
  requireCheck(
    bytes.subarray(reader.offset).every((byte) => byte === 0),
    "encoding",
    "the padding of the last record is not zero",
  );
  return tail;
}
