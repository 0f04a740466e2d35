import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../docs/specification/vectors-bayer-groth.json";
import { concatBytes, hex } from "../src/protocol/encoding";
import { encodePoint } from "../src/protocol/group";
import { computeBlobId } from "../src/verifier/board/blobs";
import { wrapRecords } from "../src/verifier/board/records";
import { deriveCommitmentKey } from "../src/verifier/proofs/bayer-groth/commitment-key";
import {
  computeDimensions,
  computeLayout,
  type Dimensions,
} from "../src/verifier/proofs/bayer-groth/dimensions";
import { hashStatement, type Statement } from "../src/verifier/proofs/bayer-groth/transcript";
import { CURRENT_THREAD_RUNNER } from "../src/verifier/threads/tasks";
import { prepareBayerGrothCheck } from "../src/verifier/transcript/bayer-groth";
import { incrementField, replaceBytes } from "./verifier/fields";

type Cascade = (typeof vectors.cascades)[number];
type Blobs = Record<"input" | "output" | "proof", Uint8Array>;

/** A field's name, its size, and the check that a change fails first if it is a response. */
type Field = [name: string, byteCount: number, check?: string];

function hashList(list: Uint8Array): Uint8Array {
  return hex.decode(computeBlobId({ recordSize: 33, recordCount: list.length / 33 }, () => list));
}

function decodeStep(cascade: Cascade, stepIndex: number): Blobs {
  const { output, proof } = cascade.shuffles[stepIndex]!;
  const input = cascade.shuffles[stepIndex - 1]?.output ?? cascade.input;
  return { input: hex.decode(input), output: hex.decode(output), proof: hex.decode(proof) };
}

function buildStatement(cascade: Cascade, { input, output }: Blobs, stepIndex = 0): Statement {
  return {
    electionId: hex.decode(vectors.election_id),
    electionKey: hex.decode(vectors.key),
    authorHash: hex.decode(cascade.shuffles[stepIndex]!.author),
    dimensions: computeDimensions(cascade.N, cascade.round_limit),
    inputHash: hashList(input),
    outputHash: hashList(output),
  };
}

async function findFailedCheck(statement: Statement, blobs: Blobs, segmentLength = 4) {
  const finishCheck = await prepareBayerGrothCheck(
    { ...CURRENT_THREAD_RUNNER, segmentLength },
    {
      statement,
      input: wrapRecords(blobs.input, 33),
      output: wrapRecords(blobs.output, 33),
      proof: wrapRecords(blobs.proof, 32),
    },
  );
  return (await finishCheck())?.check;
}

/**
 * Section 5 of the specification. Any changed field changes the later challenges, so a field with
 * no check fails whichever equation first uses one of them.
 */
function listFields({ m, n, r, l }: Dimensions): Field[] {
  const repeatField = (count: number, [name, ...rest]: Field) =>
    Array.from({ length: count }, (_, index): Field => [`${name}[${index}]`, ...rest]);
  const zeroFields = [
    ...repeatField(m - 1, ["cP", 33]),
    ...repeatField(2 * m + 2, ["cL_0, cR_m, cZ", 33]),
    ...repeatField(n, ["kL", 32, "zero.left"]),
    ...repeatField(n, ["kR", 32, "zero.right"]),
    ["kLr", 32, "zero.left"],
    ["kRr", 32, "zero.right"],
    ["kZr", 32, "zero.product"],
  ] as Field[];
  return [
    ...repeatField(2 * m, ["cA, cB", 33]),
    ...(m > 1 ? zeroFields : []),
    ...repeatField(3, ["cV", 33, "product.opening"]),
    ...repeatField(n, ["kV", 32, "product.opening"]),
    ...repeatField(n - 2, ["kQ", 32, "product.chain"]),
    ["kVr", 32, "product.opening"],
    ["kQr", 32, "product.chain"],
    ...repeatField(6 * r + l + 3, ["rounds, cF, cN, F", 33]),
    ...repeatField(l * n, ["kF", 32, "base.opening"]),
    ...repeatField(l, ["kFr", 32, "base.opening"]),
    ["kM", 32, "base.mask"],
    ["kMr", 32, "base.mask"],
    ["kTau", 32, "list.sum"],
  ];
}

for (const cascade of vectors.cascades) {
  const name = `N = ${cascade.N}, round_limit = ${cascade.round_limit}`;
  const original = decodeStep(cascade, 0);
  const statement = buildStatement(cascade, original);

  test(`accepts the vectors' shuffles in segments of any length: ${name}`, async () => {
    const { m, n, r } = statement.dimensions;
    assert.deepEqual([m, n, r], [cascade.m, cascade.n, cascade.r]);
    assert.deepEqual(
      hex.encode(concatBytes(...deriveCommitmentKey(statement.electionId, n).map(encodePoint))),
      cascade.generators,
    );
    assert.equal(32 * computeLayout(statement.dimensions).recordCount, original.proof.length);
    for (const [stepIndex, { state }] of cascade.shuffles.entries()) {
      const blobs = decodeStep(cascade, stepIndex);
      const stepStatement = buildStatement(cascade, blobs, stepIndex);
      assert.equal(hex.encode(hashStatement(stepStatement)), state);
      for (const segmentLength of [1, 4, 100]) {
        assert.equal(await findFailedCheck(stepStatement, blobs, segmentLength), undefined);
      }
    }
  });

  test(`names the failed check of each invalid vector: ${name}`, async () => {
    for (const invalid of cascade.invalid as Record<string, string | number | undefined>[]) {
      const blobs = { ...original };
      for (const key of ["input", "output", "proof"] as const) {
        if (invalid[key] !== undefined) blobs[key] = hex.decode(invalid[key] as string);
      }
      const offset = invalid["flipped_proof_byte"] as number | undefined;
      if (offset !== undefined) blobs.proof = blobs.proof.with(offset, blobs.proof[offset]! ^ 1);
      // The state rules refuse other dimensions, before any proof is read.
      if (
        Object.entries(blobs).some(
          ([key, bytes]) => bytes.length !== original[key as keyof Blobs].length,
        )
      )
        continue;
      assert.equal(
        await findFailedCheck(buildStatement(cascade, blobs), blobs),
        invalid["failed_check"],
        JSON.stringify(invalid["name"]),
      );
    }
  });

  test(`refuses a change to each field of the proof: ${name}`, async () => {
    const checkProof = (proof: Uint8Array) => findFailedCheck(statement, { ...original, proof });
    let offset = 0;
    for (const [fieldName, byteCount, expectedCheck] of listFields(statement.dimensions)) {
      const field = original.proof.subarray(offset, offset + byteCount);
      const check = await checkProof(replaceBytes(original.proof, offset, incrementField(field)));
      if (expectedCheck) assert.equal(check, expectedCheck, fieldName);
      else assert.match(String(check), /^(zero|product|base)\./, fieldName);
      const undecodable = replaceBytes(
        original.proof,
        offset,
        new Uint8Array(byteCount).fill(0xff),
      );
      assert.equal(await checkProof(undecodable), "proof.encoding", fieldName);
      offset += byteCount;
    }
    assert.equal(32 * Math.ceil(offset / 32), original.proof.length);
    for (; offset < original.proof.length; offset++) {
      assert.equal(await checkProof(original.proof.with(offset, 1)), "proof.encoding");
    }
  });

  test(`refuses a change to the first or last ciphertext of a list, or to a field of the statement: ${name}`, async () => {
    for (const key of ["input", "output"] as const) {
      for (const offset of [0, cascade.N - 1, cascade.N, 2 * cascade.N - 1].map(
        (index) => 33 * index,
      )) {
        // The statement keeps its hashes, so that every other equation holds.
        const checkPoint = (point: Uint8Array) =>
          findFailedCheck(statement, {
            ...original,
            [key]: replaceBytes(original[key], offset, point),
          });
        assert.equal(
          await checkPoint(incrementField(original[key].subarray(offset, offset + 33))),
          "list.sum",
        );
        assert.equal(await checkPoint(new Uint8Array(33).fill(4)), `${key}.encoding`);
      }
    }
    for (const key of [
      "electionId",
      "electionKey",
      "authorHash",
      "inputHash",
      "outputHash",
    ] as const) {
      const changed = { ...statement, [key]: incrementField(statement[key]) };
      assert.match(String(await findFailedCheck(changed, original)), /^(zero|product)\./, key);
    }
  });
}

test("computes the dimensions of the specification's table", () => {
  assert.deepEqual(
    [1, 2, 3, 10, 1001, 4_000_000].map((N) => computeDimensions(N, 1)).map(({ m, n }) => [m, n]),
    [
      [1, 2],
      [2, 2],
      [2, 2],
      [4, 3],
      [32, 32],
      [64, 62_500],
    ],
  );
});
