/** Each altered manifest is pinned by its own hash, so that it reaches the check in question. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { computeHash, utf8ToBytes } from "../src/protocol/encoding";
import { verifyManifest } from "../src/verifier/election";
import { parseManifest } from "../src/verifier/manifest-schema";
import { parseEpochMs, tryParseEpochNanoseconds } from "../src/verifier/time";
import vectors from "./client-vectors.json";
import { BAYER_GROTH, BoardBuilder, upgradeManifest } from "./verifier/board-builder";
import { verifyFiles } from "./verifier/samples";

function verifyText(text: string) {
  return verifyManifest(utf8ToBytes(text), computeHash(utf8ToBytes(text)));
}

const { replicas, mixers, roll } = verifyText(vectors.manifest).manifest;

for (const [description, original, replacement, expectedError] of [
  ["a byte-order mark", /^/, "\ufeff", /not JSON/],
  ["white space", ",", ", ", /canonical encoding/],
  ["an unknown key", "{", '{"a":1,', /canonical encoding/],
  ["a repeated key", "{", '{"rehearsal":false,', /canonical encoding/],
  ["an escaped letter", "Nein", "N\\u0065in", /canonical encoding/],
  ["a control character", "Nein", "N\u0085", /forbidden character/],
  ["a blank text", "Nein", " \u2003", /blank/],
  ["descending language tags", '"de"', '"it"', /must ascend/],
  ["a repeated choice id", '"no"', '"yes"', /must be distinct/],
  ["a padded id", '"no"', '"no "', /ends with white space/],
  ["a lower threshold", '"threshold":2', '"threshold":1', /replica_committee/],
  ["a lower shuffle floor", '"shuffle_floor":2', '"shuffle_floor":1', /replica_committee/],
  ["a close before the opening", /closing_time":"\d+/, 'closing_time":"2001', /is not before/],
  ["a repeated signing key", mixers[0]!.signing_key, replicas[0]!.signing_key, /occurs twice/],
  ["a signing key of small order", mixers[0]!.signing_key, "00".repeat(32), /signing_key/],
  ["the identity as a key", mixers[0]!.encryption_key, "00".repeat(33), /encryption_key/],
  [
    "a minimum above every roll",
    /"minimum_ballot_count":\d+/,
    '"minimum_ballot_count":20000001',
    /minimum_ballot_count/,
  ],
  ["another roll", roll.hash, "00".repeat(32), /manifest\.roll_signature/],
  ["a missing roll signature", `,"${roll.signatures[1]}"`, "", /1 signatures, expected 2/],
] as const) {
  test(`the second verifier refuses a manifest with ${description}`, () =>
    assert.throws(
      () => verifyText(vectors.manifest.replace(original, replacement)),
      expectedError,
    ));
}

const VERSION_2_TEXT = vectors.manifest
  .replace('"format_version":1', '"format_version":2')
  .replace('"maximum_tick_gap_ms":3000', '"maximum_tick_gap_ms":13000')
  .replace(
    '"replicas":',
    '"rules":{"key_deadline":"2001-01-01T00:00:00Z","suspension_window_ms":900000,"cascade":{"first_turn_ms":13000,"second_turn_ms":19000,"deadline_ms":420000,"commitment_lead_ms":0}},"replicas":',
  );

test("both manifest versions yield their rules", () => {
  assert.deepEqual(verifyText(VERSION_2_TEXT).rules, {
    keyDeadline: "2001-01-01T00:00:00Z",
    isConfirmedKeyFinal: true,
    requiresVerifiableShares: false,
    minimumTickGapMs: 13_000,
    outageThresholdMs: 40_000,
    suspensionWindowMs: 900_000,
    isFirstCounterRequired: true,
    hasCourtOrders: false,
    requiresLoggedShares: true,
    shuffle: { proof: "terelius-wikstrom" },
    embargoTime: undefined,
  });
  assert.equal(verifyText(vectors.manifest).rules.outageThresholdMs, Infinity);
});

for (const [description, original, replacement, expectedError] of [
  ["the keys of another version", '"format_version":2', '"format_version":1', /manifest\.version/],
  ["an unknown version", '"format_version":2', '"format_version":5', /manifest\.version/],
  ["version 3 without its key", '"format_version":2', '"format_version":3', /manifest\.version/],
  [
    "a key of version 3",
    'lead_ms":0}}',
    'lead_ms":0},"verifiable_shares":true}',
    /manifest\.version/,
  ],
  [
    "disabled verifiable shares",
    'lead_ms":0}}',
    'lead_ms":0},"verifiable_shares":false}',
    /verifiable_shares/,
  ],
  ["a tick gap that a leader can exceed", ":13000", ":12999", /maximum_tick_gap_ms 12999/],
  [
    "an embargo before the opening",
    'lead_ms":0}}',
    'lead_ms":0},"embargo_time":"2001-01-01T00:00:00Z"}',
    /embargo_time/,
  ],
  ["a key deadline after the opening", '"2001-', '"9001-', /key_deadline/],
] as const) {
  test(`the second verifier refuses a manifest with ${description}`, () =>
    assert.throws(() => verifyText(VERSION_2_TEXT.replace(original, replacement)), expectedError));
}

const VERSION_4_TEXT = JSON.stringify(upgradeManifest(JSON.parse(vectors.manifest), BAYER_GROTH));

test("the presentation has one encoding and needs version 4", () => {
  const presentation =
    '"presentation":{"helpline":{"it":"0800"},"translations":{"it":{"letter.code":"A","page.back":"B"}}},';
  const addPresentation = (text: string) => text.replace('"opening_time"', `${presentation}$&`);
  const addExplanation = (text: string) => text.replace('"choices"', '"explanation":{"it":"C"},$&');
  const text = addExplanation(addPresentation(VERSION_4_TEXT));

  assert.equal(verifyText(text).manifest.presentation?.translations.it?.["page.back"], "B");
  for (const [invalidText, expectedError] of [
    [addPresentation(VERSION_2_TEXT), /manifest\.version/],
    [addExplanation(VERSION_2_TEXT), /manifest\.version/],
    [text.replace("letter.code", "page.code"), /must ascend/],
    [text.replace("letter.code", "code"), /translations\.it\.code/],
    [text.replace('"B"', '" "'), /blank/],
    [text.replace(presentation, '"presentation":{"translations":{}},'), /is empty/],
  ] as const)
    assert.throws(() => verifyText(invalidText), expectedError);
});

test("an allowance needs version 4, and covers both turns", () => {
  const addAllowance = (text: string, allowanceMs: number) =>
    text.replace('},"replicas":', `,"allowance_ms":${allowanceMs}$&`);
  assert.equal(
    verifyText(addAllowance(VERSION_4_TEXT, 32_000)).manifest.rules!.allowance_ms,
    32_000,
  );
  assert.throws(() => verifyText(addAllowance(VERSION_4_TEXT, 31_999)), /31999 is below/);
  assert.throws(() => verifyText(addAllowance(VERSION_4_TEXT, 604_800_001)), /allowance_ms/);
  assert.throws(() => verifyText(addAllowance(VERSION_2_TEXT, 32_000)), /no key allowance_ms/);
});

test("the limit of the roll size and of the minimum ballot count is 2^26 from version 4 on", () => {
  for (const [text, limit] of [
    [VERSION_2_TEXT, 20_000_000],
    [VERSION_4_TEXT, 2 ** 26],
  ] as const) {
    for (const [field, expectedError] of [
      [/("minimum_ballot_count":)\d+/, /manifest\.content: minimum_ballot_count/],
      [/("size":)\d+(?=,"signatures")/, /manifest\.content: roll[. ]size/],
    ] as const) {
      const parseWithCount = (count: number) =>
        parseManifest(utf8ToBytes(text.replace(field, (_, key) => key + count)));
      assert.ok(JSON.stringify(parseWithCount(limit)).includes(`:${limit},`));
      assert.throws(() => parseWithCount(limit + 1), expectedError);
    }
  }
});

test("a manifest of version 4 names its shuffle proof", () => {
  assert.deepEqual(verifyText(VERSION_4_TEXT).rules.shuffle, BAYER_GROTH);
  const text = VERSION_4_TEXT.replace('bayer-groth","round_limit":1', 'terelius-wikstrom"');
  const { rules } = verifyText(text.replace('lead_ms":0', 'lead_ms":1'));
  assert.deepEqual([rules.shuffle, rules.hasCourtOrders], [{ proof: "terelius-wikstrom" }, true]);
});

for (const [description, original, replacement, expectedError] of [
  ["version 4 without a shuffle proof", /,"shuffle":\{.*?\}/, "", /manifest\.version/],
  ["version 4 without verifiable shares", '"verifiable_shares":true,', "", /manifest\.version/],
  ["a shuffle proof in version 3", '"format_version":4', '"format_version":3', /manifest\.version/],
  [
    "a shuffle proof in version 2",
    /4(,"nonce.*)"verifiable_shares":true,/,
    "2$1",
    /has no key rules\.shuffle/,
  ],
  ["an unknown shuffle proof", "bayer-groth", "neff", /rules\.shuffle\.proof/],
  ["no round limit", ',"round_limit":1', "", /round_limit/],
  ["a round limit above 6", '"round_limit":1', '"round_limit":7', /round_limit/],
  ["a round limit for a proof without rounds", "bayer-groth", "terelius-wikstrom", /canonical/],
  ["a cut-off without commitments", 'lead_ms":0', 'lead_ms":1', /commitment_lead_ms must be 0/],
] as const) {
  test(`the second verifier refuses a manifest with ${description}`, () =>
    assert.throws(() => verifyText(VERSION_4_TEXT.replace(original, replacement)), expectedError));
}

test("parses exactly the canonical times", () => {
  assert.equal(parseEpochMs("1970-01-01T02:00:31.0025+02:00:30"), 1002);
  assert.equal(parseEpochMs("1970-01-01T00:00:00-00:01"), 60_000);
  for (const time of [
    "2030-02-30T06:00:00Z",
    "2030-06-02T24:00:00Z",
    "2030-06-02T06:00Z",
    "2030-06-02T06:00:00.50Z",
    "2030-06-02T06:00:00+00:00",
    "2030-06-02T06:00:00+02:00:00",
    "2030-06-02T06:00:00+18:01",
    "1970-01-01T00:00:00+02:00",
  ]) {
    assert.equal(tryParseEpochNanoseconds(time), undefined, time);
  }
});

for (const shuffle of [undefined, BAYER_GROTH]) {
  test(`the largest roll of its version is read, with the proof ${shuffle?.proof ?? "of version 1"}`, async () => {
    const rollSize = shuffle ? 2 ** 26 : 20_000_000;
    const board = new BoardBuilder({ rollSize, shuffle });
    const { failure } = await verifyFiles(board.finishArchive(), board.election.id);
    assert.match(failure!, new RegExp(`^blob\\.descriptor: .* ${rollSize} records`));
  });
}
