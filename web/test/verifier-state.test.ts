/** The second verifier's state rules, on logs whose validly signed entries are rearranged. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "../src/protocol/encoding";
import { hashLeaf } from "../src/protocol/merkle";
import { BlobReader } from "../src/verifier/board/blob-reader";
import { ElectionState } from "../src/verifier/state/election-state";
import { getRollReference } from "../src/verifier/verify-board";
import { loadSample, readSampleLog } from "./verifier/samples";

const TYPES = {
  tick: 0x00,
  ballot: 0x10,
  reschedule: 0x12,
  deal: 0x20,
  complaint: 0x21,
  confirmation: 0x22,
  commitment: 0x23,
  ready: 0x24,
  shuffle: 0x25,
  verdict: 0x26,
  decryptionShare: 0x27,
  plaintexts: 0x29,
  aggregateShare: 0x2a,
};
const REVOTES = "good-revotes-reissue-postponement";
const COMPLAINT = "good-ceremony-complaint";
const ACCUSATIONS = "good-false-shard-refuted-plaintexts";

async function prepareReplay(sampleName: string) {
  const { election, source, entries } = await readSampleLog(loadSample(sampleName));
  const state = new ElectionState(
    election,
    await new BlobReader(source).readBlob(getRollReference(election)),
  );
  const applyEntry = (entry: Uint8Array, logIndex: number) =>
    state.applyEntry(entry, { logIndex, entryHash: hex.encode(hashLeaf(entry)) });
  return { entries, state, applyEntry };
}

for (const sampleName of [REVOTES, COMPLAINT, ACCUSATIONS]) {
  test(`no entry of ${sampleName} is valid twice or with a trailing byte`, async () => {
    const { entries, state, applyEntry } = await prepareReplay(sampleName);
    entries.forEach((entry, logIndex) => {
      assert.throws(() => applyEntry(Uint8Array.of(...entry, 0), logIndex), { check: "encoding" });
      applyEntry(entry, logIndex);
      if (entry[0]! < TYPES.ballot) return;
      assert.throws(() => applyEntry(entry, logIndex), {
        check: /^(duplicate|obsolete|stale_replaced_hash|revoked_credential)$/,
      });
    });
    assert.equal(state.outcome, "certified");
  });
}

for (const [sampleName, omittedType, expectedError] of [
  [COMPLAINT, "tick", /premature: .*expected a tick/],
  [COMPLAINT, "deal", /premature: .* is not in the dealer set/],
  [COMPLAINT, "complaint", /invalid_content: the dealer set hash/],
  [COMPLAINT, "confirmation", /polls_not_open/],
  [REVOTES, "reschedule", /polls_suspended/],
  [ACCUSATIONS, "ballot", /obsolete: .*too_few_ballots/],
  [ACCUSATIONS, "commitment", /premature: .* has no commitment/],
  [ACCUSATIONS, "verdict", /premature: .* has no accepted commitment/],
  [ACCUSATIONS, "ready", /premature: .* holds no lease/],
  [ACCUSATIONS, "shuffle", /premature: .* has no shuffle/],
  [ACCUSATIONS, "decryptionShare", /premature: .* has no decryption share/],
  [COMPLAINT, "decryptionShare", /premature: .* threshold of decryption shares/],
  [ACCUSATIONS, "plaintexts", /premature: Plaintexts entry .* is not logged/],
  [ACCUSATIONS, "aggregateShare", /premature: shard 0 has no plaintexts/],
] as const) {
  test(`${sampleName} is invalid without its ${omittedType} entries`, async () => {
    const { entries, applyEntry } = await prepareReplay(sampleName);
    const remainingEntries = entries.filter(([type]) => type !== TYPES[omittedType]);
    assert.throws(() => remainingEntries.forEach(applyEntry), expectedError);
  });
}

test("a shuffle is invalid if a ballot is dropped from its input", async () => {
  const { entries, applyEntry } = await prepareReplay(COMPLAINT);
  const ballotIndex = entries.findLastIndex(([type]) => type === TYPES.ballot);
  assert.throws(
    () => entries.toSpliced(ballotIndex, 1).forEach(applyEntry),
    /invalid_content: the input hash/,
  );
});
