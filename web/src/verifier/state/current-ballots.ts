import { HASH_BYTE_COUNT } from "../../protocol/encoding";
import { POINT_BYTE_COUNT } from "../../protocol/group";
import { computeBlobId } from "../board/blobs";
import type { RecordList } from "../board/records";

export interface CurrentBallot {
  logIndex: number;
  entryHash: Uint8Array;
  /** The specification's T. */
  rateLimitTime: number;
}

/** The cascade's input: the first points in roll order, then the second points. */
export interface InputList extends RecordList {
  hash: string;
}

function getRecord(records: Uint8Array, recordSize: number, index: number): Uint8Array {
  return records.subarray(index * recordSize, (index + 1) * recordSize);
}

/** The latest ballot of each roll index, in 114 bytes outside the JavaScript heap. */
export class CurrentBallots {
  count = 0;
  /** 0 for no ballot, because log entry 0 is a tick. */
  private readonly logIndexes: Float64Array;
  private readonly rateLimitTimes: Float64Array;
  private readonly entryHashes: Uint8Array;
  /** The first points and the second points. One array for both could exceed 2^32 bytes. */
  private readonly points: Uint8Array[];

  constructor(rollSize: number) {
    this.logIndexes = new Float64Array(rollSize);
    this.rateLimitTimes = new Float64Array(rollSize);
    this.entryHashes = new Uint8Array(rollSize * HASH_BYTE_COUNT);
    this.points = [0, 1].map(() => new Uint8Array(rollSize * POINT_BYTE_COUNT));
  }

  /** The result's `entryHash` is valid until the next ballot of `rollIndex`. */
  getBallot(rollIndex: number): CurrentBallot | undefined {
    const logIndex = this.logIndexes[rollIndex];
    if (!logIndex) return undefined;
    const entryHash = getRecord(this.entryHashes, HASH_BYTE_COUNT, rollIndex);
    return { logIndex, entryHash, rateLimitTime: this.rateLimitTimes[rollIndex]! };
  }

  setBallot(rollIndex: number, ballot: CurrentBallot, ciphertext: Uint8Array): void {
    if (!this.logIndexes[rollIndex]) this.count++;
    this.logIndexes[rollIndex] = ballot.logIndex;
    this.rateLimitTimes[rollIndex] = ballot.rateLimitTime;
    this.entryHashes.set(ballot.entryHash, rollIndex * HASH_BYTE_COUNT);
    this.points.forEach((points, component) =>
      points.set(getRecord(ciphertext, POINT_BYTE_COUNT, component), rollIndex * POINT_BYTE_COUNT),
    );
  }

  /** No ballot may be set afterwards. */
  createInputList(): InputList {
    const { count } = this;
    const rollIndexes = new Uint32Array(count);
    let ballotIndex = 0;
    this.logIndexes.forEach((logIndex, rollIndex) => {
      if (logIndex) rollIndexes[ballotIndex++] = rollIndex;
    });
    const encodeRecords = (startIndex: number, endIndex: number) => {
      const records = new Uint8Array((endIndex - startIndex) * POINT_BYTE_COUNT);
      for (let index = startIndex; index < endIndex; index++) {
        const points = this.points[Math.floor(index / count)]!;
        records.set(
          getRecord(points, POINT_BYTE_COUNT, rollIndexes[index % count]!),
          (index - startIndex) * POINT_BYTE_COUNT,
        );
      }
      return records;
    };
    const dimensions = { recordSize: POINT_BYTE_COUNT, recordCount: 2 * count };
    return {
      ...dimensions,
      hash: computeBlobId(dimensions, encodeRecords),
      readRecords: async (startIndex, endIndex) => encodeRecords(startIndex, endIndex),
    };
  }
}
