/** Pippenger's multi-scalar multiplication with batched affine additions, in variable time. */
import { FpInvertBatch } from "@noble/curves/abstract/modular.js";
import { CURVE, type Point, SCALAR_FIELD } from "../../protocol/group";
import { BASE_FIELD, IDENTITY } from "./points";

/** The product of a scalar, which may be negative or unreduced, and a point. */
export type Term = readonly [scalar: bigint, point: Point];

/** Never the identity: a list of addends represents the identity by being empty. */
interface AffinePoint {
  x: bigint;
  y: bigint;
}

/** Replaces each list by at most one point with the same sum. Each round shares one inversion. */
function reduceLists(lists: AffinePoint[][]): void {
  for (;;) {
    lists = lists.filter((list) => list.length > 1);
    if (lists.length === 0) return;
    const additions = [];
    for (const list of lists) {
      while (list.length > 1) {
        const a = list.pop()!;
        const b = list.pop()!;
        const isDoubling = a.x === b.x;
        if (!isDoubling || a.y === b.y) additions.push({ list, a, b, isDoubling });
      }
    }
    const inverses = FpInvertBatch(
      BASE_FIELD,
      additions.map(({ a, b, isDoubling }) =>
        isDoubling ? BASE_FIELD.add(a.y, a.y) : BASE_FIELD.sub(b.x, a.x),
      ),
    );
    additions.forEach(({ list, a, b, isDoubling }, index) => {
      const numerator = isDoubling ? 3n * (a.x * a.x - 1n) : b.y - a.y;
      const slope = BASE_FIELD.create(numerator * inverses[index]!);
      const x = BASE_FIELD.create(slope * slope - a.x - b.x);
      list.push({ x, y: BASE_FIELD.create(slope * (a.x - x) - a.y) });
    });
  }
}

/** Returns, for each bit index, points whose sum is that of the points whose scalar has the bit. */
function listAddendsByBit(scalars: bigint[], points: AffinePoint[]): AffinePoint[][] {
  const bitCount = scalars.reduce((union, scalar) => union | scalar, 0n).toString(2).length;
  const windowBitCount = Math.max(1, Math.round(Math.log2(points.length)) - 3);
  const addends = Array.from({ length: bitCount + windowBitCount }, (): AffinePoint[] => []);
  for (let firstBit = 0; firstBit < bitCount; firstBit += windowBitCount) {
    const buckets = Array.from({ length: 2 ** windowBitCount }, (): AffinePoint[] => []);
    const shift = BigInt(firstBit);
    scalars.forEach((scalar, index) => {
      const digit = Number(BigInt.asUintN(windowBitCount, scalar >> shift));
      if (digit > 0) buckets[digit]!.push(points[index]!);
    });
    // The upper half of the buckets has the digit's top bit. Clearing it merges the two halves.
    for (let bit = windowBitCount - 1; bit > 0; bit--) {
      reduceLists(buckets);
      const upperBuckets = buckets.splice(2 ** bit);
      addends[firstBit + bit] = upperBuckets.flat();
      for (let digit = 1; digit < buckets.length; digit++) {
        buckets[digit]!.push(...upperBuckets[digit]!);
      }
    }
    addends[firstBit] = buckets[1]!;
  }
  return addends;
}

export function sumTerms(terms: Term[]): Point {
  const finiteTerms = terms.filter(([, point]) => point.Z !== 0n);
  const addends = listAddendsByBit(
    finiteTerms.map(([scalar]) => SCALAR_FIELD.create(scalar)),
    finiteTerms.map(([, point]) => point.toAffine()),
  );
  reduceLists(addends);
  return addends.reduceRight(
    (sum, [addend]) => (addend ? sum.double().add(CURVE.fromAffine(addend)) : sum.double()),
    IDENTITY,
  );
}

/** Pairs each point with the scalar at its index. */
export function zipTerms(scalars: bigint[], points: Point[]): Term[] {
  return points.map((point, index) => [scalars[index]!, point]);
}

export function sumPoints(points: Point[]): Point {
  return points.reduce((sum, point) => sum.add(point), IDENTITY);
}
