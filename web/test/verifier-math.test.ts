/** Compares the second verifier's bulk arithmetic with the plain routines of @noble/curves. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { computeHash, concatBytes, encodeUint, hex } from "../src/protocol/encoding";
import {
  encodePoint,
  GENERATOR,
  reduceToScalar,
  SCALAR_FIELD,
  tryDecodePoint,
} from "../src/protocol/group";
import { sumTerms, zipTerms } from "../src/verifier/math/multiplication";
import { BASE_FIELD, tryDecompressPoint } from "../src/verifier/math/points";
import { areSatisfied, deriveWeights, type Equation } from "../src/verifier/proofs/equations";
import { isKept, verifyKeepList } from "../src/verifier/proofs/terelius-wikstrom-shuffle";
import { isSignedBy } from "../src/verifier/signatures";

function deriveScalar(seed: number): bigint {
  return reduceToScalar(computeHash(encodeUint(seed, 4)));
}

function multiplyGenerator(scalar: bigint) {
  return GENERATOR.multiplyUnsafe(SCALAR_FIELD.create(scalar));
}

const DISTRIBUTIONS = {
  uniform: deriveScalar,
  "zero, equal and opposite": (seed: number) => (deriveScalar(seed) % 5n) - 2n,
};

for (const [scalarKind, drawScalar] of Object.entries(DISTRIBUTIONS)) {
  for (const [pointKind, drawLogarithm] of Object.entries(DISTRIBUTIONS)) {
    test(`sums terms of ${scalarKind} scalars and ${pointKind} points`, () => {
      for (const length of [0, 1, 2, 3, 25, 70, 300]) {
        const scalars = Array.from({ length }, (_, index) => drawScalar(2 * index));
        const logarithms = scalars.map((_, index) => drawLogarithm(2 * index + 1));
        const innerProduct = scalars.reduce(
          (sum, scalar, index) => sum + scalar * logarithms[index]!,
          0n,
        );
        assert.deepEqual(
          encodePoint(sumTerms(zipTerms(scalars, logarithms.map(multiplyGenerator)))),
          encodePoint(multiplyGenerator(innerProduct)),
        );
      }
    });
  }
}

test("sums scalars whose signed digits all carry, and more terms than one sum may hold", () => {
  const point = multiplyGenerator(deriveScalar(0));
  const sumCopies = (scalar: bigint, length: number) =>
    encodePoint(sumTerms(Array.from({ length }, () => [scalar, point])));
  const multiplyPoint = (scalar: bigint) =>
    encodePoint(multiplyGenerator(scalar * deriveScalar(0)));
  // The lengths select windows of 2, 3, 4 and 5 bits.
  for (const length of [1, 32, 64, 128]) {
    for (let bitCount = 1n; bitCount <= 20n; bitCount++) {
      for (const scalar of [2n ** bitCount - 1n, 2n ** bitCount]) {
        assert.deepEqual(sumCopies(scalar, length), multiplyPoint(scalar * BigInt(length)));
      }
    }
    assert.deepEqual(sumCopies(-1n, length), multiplyPoint(BigInt(-length)));
  }
  assert.deepEqual(sumCopies(3n, 2 ** 16 + 1), multiplyPoint(3n * (2n ** 16n + 1n)));
});

test("two false equations do not cancel in a batch", () => {
  assert.equal(
    areSatisfied([
      [
        [1n, GENERATOR],
        [-1n, GENERATOR],
      ],
    ]),
    true,
  );
  assert.equal(areSatisfied([[[1n, GENERATOR]], [[-1n, GENERATOR]]]), false);
});

/** Returns equations whose sums are `errors[index]·G`. */
function buildEquations(errors: bigint[]): Equation[] {
  return errors.map((error, index) => [
    [1n, multiplyGenerator(deriveScalar(index))],
    [error - deriveScalar(index), GENERATOR],
  ]);
}

test("every weight depends on every scalar and point of the batch", () => {
  const equations = buildEquations([0n, 0n, 0n]);
  const weights = deriveWeights(equations);
  assert.deepEqual(deriveWeights(buildEquations([0n, 0n, 0n])), weights);
  for (const [index, equation] of equations.entries()) {
    for (const [termIndex, [scalar, point]] of equation.entries()) {
      const points = [point, point.negate(), point.subtract(point)];
      for (const term of zipTerms([scalar + 1n, scalar, scalar], points)) {
        const altered = deriveWeights(equations.with(index, equation.with(termIndex, term)));
        assert.equal(new Set([...weights, ...altered]).size, 2 * equations.length);
      }
    }
  }
});

test("errors that cancel under the weights of another batch are rejected", () => {
  const equations = buildEquations([0n, 0n]);
  const [firstWeight, secondWeight] = deriveWeights(equations);
  assert.equal(areSatisfied(equations), true);
  assert.equal(areSatisfied(buildEquations([secondWeight!, -firstWeight!])), false);
});

test("decompresses exactly the canonical encodings", () => {
  const smallValues = [0n, 1n, 2n, 3n, 4n, 5n, 6n];
  for (const x of [...smallValues, ...smallValues.map((value) => value + BASE_FIELD.ORDER)]) {
    for (let prefix = 0; prefix <= 7; prefix++) {
      const bytes = hex.decode(`0${prefix}${x.toString(16).padStart(64, "0")}`);
      assert.deepEqual(tryDecompressPoint(bytes)?.toAffine(), tryDecodePoint(bytes)?.toAffine());
    }
  }
});

test("a keep list needs exactly N flags, all on the roll", () => {
  const applyFlags = (flags: number) => {
    verifyKeepList(Uint8Array.of(flags), 3, 2);
    return [0, 1, 2].filter((index) => isKept(Uint8Array.of(flags), index));
  };
  assert.deepEqual(applyFlags(0b110), [1, 2]);
  assert.throws(() => applyFlags(0b111), /sets 3 flags, expected 2/);
  assert.throws(() => applyFlags(0b1110), /beyond the roll/);
});

test("a signature is judged by the cofactored equation", () => {
  const { Point } = ed25519;
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(computeHash());
  const message = Uint8Array.of(1);
  const commitment = Point.BASE.add(Point.fromHex(ED25519_TORSION_SUBGROUP[1]!)).toBytes();
  const challenge = bytesToNumberLE(sha512(concatBytes(commitment, pointBytes, message)));
  const signature = concatBytes(
    commitment,
    Point.Fn.toBytes(Point.Fn.create(1n + challenge * scalar)),
  );
  assert.equal(isSignedBy(pointBytes, signature, message), true);
  assert.equal(isSignedBy(pointBytes, signature, Uint8Array.of(2)), false);
});
