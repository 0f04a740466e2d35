/** Changes to the first commitment and shuffle of the test vectors, in segments of several lengths. */
import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../docs/specification/vectors-3.json";
import { VerificationError } from "../src/protocol/encoding";
import { encodePoint, GENERATOR } from "../src/protocol/group";
import { BlobReader } from "../src/verifier/board/blob-reader";
import type { BlobReference } from "../src/verifier/board/blobs";
import { readAllRecords, wrapRecords } from "../src/verifier/board/records";
import { IDENTITY } from "../src/verifier/math/points";
import { verifyShuffle } from "../src/verifier/proofs/terelius-wikstrom-shuffle";
import { CURRENT_THREAD_RUNNER } from "../src/verifier/threads/tasks";
import {
  checkCommitment,
  checkCommittedShuffle,
  deriveParameters,
} from "../src/verifier/transcript/terelius-wikstrom";
import { incrementField, replaceBytes } from "./verifier/fields";
import { replayVectors } from "./verifier/vectors";

/** The part's name, the field's offset (from the end if negative), its size, and the first failed check. */
type Change<Part> = [part: Part, offset: number, byteCount: number, check: string];

const { files, election, state } = replayVectors(vectors);
const blobs = new BlobReader({ readFile: async (path) => files.get(path)! });
const readBlob = (reference: BlobReference) => blobs.readBlob(reference);
const [shuffleEntry] = [...state.cascade.shuffles.values()].map(({ entry }) => entry);
const { author, output, proofBlob, inlineProof } = shuffleEntry!;
const commitmentEntry = state.cascade.commitments.get(author)!.entry;

const COMMITMENT = {
  commitment: await readBlob(commitmentEntry.commitment),
  proofRecords: await readBlob(commitmentEntry.proofRecords),
  proof: commitmentEntry.proof,
};
const SHUFFLE = {
  commitment: COMMITMENT.commitment,
  keepList: await readBlob(state.cascade.readyEntries.get(author)!.keepList!),
  input: await readAllRecords(state.inputList!),
  output: await readBlob(output),
  reply: await readBlob(proofBlob),
  proof: inlineProof!,
};

/** A changed point changes the challenges, and so fails the first equation. */
const COMMITMENT_CHANGES: Change<keyof typeof COMMITMENT>[] = [
  ["commitment", 0, 33, "posc.opening"],
  ["commitment", -33, 33, "posc.opening"],
  ...[0, 260, -130].flatMap((offset): Change<"proofRecords">[] => [
    ["proofRecords", offset, 33, "posc.opening"],
    ["proofRecords", offset + 33, 33, "posc.opening"],
    ["proofRecords", offset + 66, 32, "posc.chain"],
    ["proofRecords", offset + 98, 32, "posc.opening"],
  ]),
  ["proof", 99, 32, "posc.opening"],
  ["proof", 131, 32, "posc.sum"],
  ["proof", 163, 32, "posc.product"],
  ["proof", -32, 32, "commitment.authorship"],
];
const SHUFFLE_CHANGES: Change<keyof typeof SHUFFLE>[] = [
  ["input", 0, 33, "ccpos.opening"],
  ["input", -33, 33, "ccpos.opening"],
  ["output", 0, 33, "ccpos.opening"],
  ["output", -33, 33, "ccpos.opening"],
  ["reply", 0, 32, "ccpos.opening"],
  ["reply", -32, 32, "ccpos.opening"],
  ["proof", 99, 32, "ccpos.opening"],
  ["proof", 131, 32, "ccpos.first_points"],
];

async function assertChangesFail<Part extends string>(
  original: Record<Part, Uint8Array>,
  changes: Change<Part>[],
  encodingCheck: string,
  checkParts: (parts: Record<Part, Uint8Array>) => Promise<{ check: string } | undefined>,
): Promise<void> {
  assert.equal(await checkParts(original), undefined);
  for (const [part, signedOffset, byteCount, expectedCheck] of changes) {
    const bytes = original[part];
    const offset = signedOffset < 0 ? bytes.length + signedOffset : signedOffset;
    const findCheck = async (field: Uint8Array) =>
      (await checkParts({ ...original, [part]: replaceBytes(bytes, offset, field) }))?.check;
    const name = `${part} at offset ${offset}`;
    const field = bytes.subarray(offset, offset + byteCount);
    assert.equal(await findCheck(incrementField(field)), expectedCheck, name);
    // The state rules refuse an entry whose inline proof does not decode.
    if (part === "proof") continue;
    assert.equal(await findCheck(new Uint8Array(byteCount).fill(0xff)), encodingCheck, name);
  }
}

for (const segmentLength of [1, 2, 100]) {
  const runner = { ...CURRENT_THREAD_RUNNER, segmentLength };
  const parameters = await deriveParameters(runner, election.id, election.manifest.roll.size);
  const checkShuffleParts = (parts: typeof SHUFFLE, reply = wrapRecords(parts.reply, 32)) =>
    checkCommittedShuffle(parameters, {
      ...parts,
      electionKey: state.electionKey!,
      commitment: wrapRecords(parts.commitment, 33),
      input: wrapRecords(parts.input, 33),
      output: wrapRecords(parts.output, 33),
      reply,
    });

  test(`refuses a change to each field of a commitment, in segments of ${segmentLength}`, () =>
    assertChangesFail(COMMITMENT, COMMITMENT_CHANGES, "commitment.encoding", (parts) =>
      checkCommitment(parameters, {
        authorHash: author.authorHash,
        commitment: wrapRecords(parts.commitment, 33),
        proofRecords: wrapRecords(parts.proofRecords, 130),
        proof: parts.proof,
      }),
    ));

  test(`refuses a change to each field of a shuffle, in segments of ${segmentLength}`, async () => {
    await assertChangesFail(SHUFFLE, SHUFFLE_CHANGES, "shuffle.encoding", checkShuffleParts);
    const failure = await checkShuffleParts({
      ...SHUFFLE,
      keepList: SHUFFLE.keepList.map(() => 0),
    });
    assert.equal(failure?.check, "shuffle.encoding");
  });

  test(`an unreadable list is no verdict on a shuffle, in segments of ${segmentLength}`, () => {
    const readRecords = () => Promise.reject(new VerificationError("file.missing", "reply"));
    const reply = { ...wrapRecords(SHUFFLE.reply, 32), readRecords };
    return assert.rejects(checkShuffleParts(SHUFFLE, reply), { check: "file.missing" });
  });
}

test("a shuffle needs the equation of its second points too", () => {
  const proof = { aPrime: IDENTITY, bPrime: [IDENTITY, IDENTITY], kA: 0n, kB: 0n };
  const publicKey = [GENERATOR, GENERATOR];
  verifyShuffle(publicKey, proof, [[], [], []]);
  assert.throws(() => verifyShuffle(publicKey, proof, [[], [], [encodePoint(GENERATOR)]]), {
    check: "ccpos.second_points",
  });
});
