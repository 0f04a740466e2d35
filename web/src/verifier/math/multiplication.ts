/** Pippenger's multi-scalar multiplication with batched affine additions, in variable time. */
import { CURVE, type Point, SCALAR_FIELD } from "../../protocol/group";
import { BASE_FIELD, IDENTITY } from "./points";

/** The product of a scalar, which may be negative or unreduced, and a point. */
export type Term = readonly [scalar: bigint, point: Point];

const P = BASE_FIELD.ORDER;
/** Enough to amortize an inversion, and few enough that the temporaries die in the young generation. */
const ADDITION_BATCH_SIZE = 512;
/** A longer sum is split, which bounds the memory for its buckets. */
const MAXIMUM_TERM_COUNT = 2 ** 16;

/** Never the identity: a list of addends represents the identity by being empty. */
interface AffinePoint {
  x: bigint;
  y: bigint;
}

/** `a + b` belongs in `list`. The line through both has the slope `numerator / denominator`. */
interface Addition {
  list: AffinePoint[];
  a: AffinePoint;
  b: AffinePoint;
  numerator: bigint;
  denominator: bigint;
}

/** Shares one inversion by Montgomery's trick. Intermediate values lie between `-P` and `P`. */
function performAdditions(additions: Addition[]): void {
  const products = [1n];
  for (const { denominator } of additions) products.push((products.at(-1)! * denominator) % P);
  let productInverse = BASE_FIELD.inv(BASE_FIELD.create(products.pop()!));
  while (additions.length > 0) {
    const { list, a, b, numerator, denominator } = additions.pop()!;
    const inverse = (productInverse * products.pop()!) % P;
    productInverse = (productInverse * denominator) % P;
    const slope = (numerator * inverse) % P;
    const x = reduceCoordinate(slope * slope - a.x - b.x);
    list.push({ x, y: reduceCoordinate(slope * (a.x - x) - a.y) });
  }
}

function reduceCoordinate(value: bigint): bigint {
  const remainder = value % P;
  return remainder < 0n ? remainder + P : remainder;
}

/** Replaces each list by at most one point with the same sum. */
function reduceLists(lists: AffinePoint[][]): void {
  const additions: Addition[] = [];
  while ((lists = lists.filter((list) => list.length > 1)).length > 0) {
    for (const list of lists) {
      while (list.length > 1) {
        const a = list.pop()!;
        const b = list.pop()!;
        if (a.x !== b.x) {
          additions.push({ list, a, b, numerator: b.y - a.y, denominator: b.x - a.x });
        } else if (a.y === b.y) {
          additions.push({ list, a, b, numerator: 3n * (a.x * a.x - 1n), denominator: 2n * a.y });
        }
        if (additions.length === ADDITION_BATCH_SIZE) performAdditions(additions);
      }
    }
    performAdditions(additions);
  }
}

/** Returns, for each bit index `i`, points whose sum has the factor `2^i` in the result. */
function listAddendsByBit(scalars: bigint[], points: AffinePoint[]): AffinePoint[][] {
  const bitCount = scalars.reduce((union, scalar) => union | scalar, 0n).toString(2).length;
  const windowBitCount = Math.max(2, Math.round(Math.log2(points.length)) - 2);
  const windowCount = Math.ceil((bitCount + 2) / windowBitCount);
  // Signed digits halve the buckets: `bias` is added to every digit here, and subtracted below.
  const bias = 2 ** (windowBitCount - 1);
  const biases = BigInt(`0b${bias.toString(2).repeat(windowCount)}`);
  const biasedScalars = scalars.map((scalar) => scalar + biases);
  const negatedPoints = points.map(({ x, y }) => ({ x, y: P - y }));
  const addends: AffinePoint[][] = [];
  for (let firstBit = 0; firstBit < windowCount * windowBitCount; firstBit += windowBitCount) {
    const buckets = Array.from({ length: bias + 1 }, (): AffinePoint[] => []);
    const shift = BigInt(firstBit);
    biasedScalars.forEach((scalar, index) => {
      const digit = Number(BigInt.asUintN(windowBitCount, scalar >> shift)) - bias;
      if (digit !== 0) buckets[Math.abs(digit)]!.push((digit > 0 ? points : negatedPoints)[index]!);
    });
    // The buckets from `2^bit` on have the digit's top bit. Clearing it merges them with the others.
    const windowAddends: AffinePoint[][] = [];
    for (let bit = windowBitCount - 1; bit >= 0; bit--) {
      reduceLists(buckets);
      const upperBuckets = buckets.splice(2 ** bit);
      windowAddends.unshift(upperBuckets.flat());
      for (let digit = 1; digit < upperBuckets.length; digit++) {
        buckets[digit]!.push(...upperBuckets[digit]!);
      }
    }
    addends.push(...windowAddends);
  }
  return addends;
}

export function sumTerms(terms: Term[]): Point {
  if (terms.length > MAXIMUM_TERM_COUNT) {
    const middleIndex = Math.floor(terms.length / 2);
    return sumTerms(terms.slice(0, middleIndex)).add(sumTerms(terms.slice(middleIndex)));
  }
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
