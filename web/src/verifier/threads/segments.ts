/** Work on a whole list, with one task for each segment. */
import type { Point } from "../../protocol/group";
import { readSegments, type RecordList } from "../board/records";
import { decodePoint, IDENTITY } from "../math/points";
import { mapConcurrently } from "./pipeline";
import type { TaskRunner } from "./tasks";

/** Returns how many lists of `recordCount` records occupy all threads. More would only hold more memory. */
export function computeListConcurrency(runner: TaskRunner, recordCount: number): number {
  const segmentCount = Math.ceil(recordCount / runner.segmentLength);
  return Math.ceil(runner.threadCount / Math.max(1, segmentCount));
}

/** Returns the index of the first record that is no point, or is `O` although that is forbidden. */
export async function findInvalidPoint(
  runner: TaskRunner,
  list: RecordList,
  options: { isIdentityAllowed: boolean },
): Promise<number | undefined> {
  const results = mapConcurrently(
    readSegments(list, runner.segmentLength),
    runner.threadCount,
    ({ records }) => runner.runTask("invalidPoint", { records, ...options }),
  );
  for await (const [{ startIndex }, index] of results) {
    if (index !== undefined) return startIndex + index;
  }
  return undefined;
}

/** Returns `sum of t_i·P_i` for `t = exponents(seed)`, or undefined if a `P_i` does not decode. */
export async function sumWeightedPoints(
  runner: TaskRunner,
  list: RecordList,
  seed: Uint8Array,
): Promise<Point | undefined> {
  const results = mapConcurrently(
    readSegments(list, runner.segmentLength),
    runner.threadCount,
    (segment) => runner.runTask("weightedSum", { ...segment, seed }),
  );
  let sum = IDENTITY;
  for await (const [, result] of results) {
    if (result.failure) return undefined;
    sum = sum.add(decodePoint(result.value));
  }
  return sum;
}
