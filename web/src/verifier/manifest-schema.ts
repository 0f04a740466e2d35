/** The manifest's syntax and canonical encoding: docs/specification/election.md. */
import * as v from "valibot";
import {
  decodeUtf8,
  equalBytes,
  requireCheck,
  utf8ToBytes,
  VerificationError,
} from "../protocol/encoding";
import { tryParseEpochNanoseconds } from "./time";

const DAY_MS = 86_400_000;
const LANGUAGE_TAG = /^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$/;
const BLANK = /^[\n \u1680\u2000-\u2006\u2008-\u200a\u2028\u2029\u205f\u3000]*$/;

function defineInteger(minimum: number, maximum = 2 ** 31 - 1) {
  return v.pipe(v.number(), v.integer(), v.minValue(minimum), v.maxValue(maximum));
}

function defineHex(byteCount: number) {
  return v.pipe(v.string(), v.regex(new RegExp(`^[0-9a-f]{${2 * byteCount}}$`)));
}

function defineList<T extends v.GenericSchema>(element: T, maximumLength: number) {
  return v.pipe(v.array(element), v.minLength(1), v.maxLength(maximumLength));
}

function defineIdentifiedList<T extends v.GenericSchema<{ id: string }>>(
  element: T,
  maximumLength: number,
) {
  return v.pipe(
    defineList(element, maximumLength),
    v.check(
      (list) => new Set(list.map(({ id }) => id)).size === list.length,
      "ids must be distinct",
    ),
  );
}

function defineString(pattern: RegExp, maximumLength: number) {
  return v.pipe(
    v.string(),
    v.maxLength(maximumLength),
    v.regex(pattern, "the string has a forbidden character"),
    v.check((text) => !BLANK.test(text), "the string is blank"),
  );
}

const NAME = defineString(/^[^\p{Cc}\p{Cs}]*$/u, 200);
const ID = v.pipe(
  NAME,
  v.check(
    (id) => !BLANK.test(id.slice(0, 1)) && !BLANK.test(id.slice(-1)),
    "the id starts or ends with white space",
  ),
);
const PLAIN_TEXT = defineString(/^([^\p{Cc}\p{Cs}]|\n)*$/u, 4000);

function defineSortedMap<T extends v.GenericSchema>(
  keyPattern: RegExp,
  value: T,
  minimumSize: number,
  maximumSize: number,
) {
  return v.pipe(
    v.record(v.pipe(v.string(), v.regex(keyPattern)), value),
    v.check(
      (map) => Object.keys(map).length >= minimumSize && Object.keys(map).length <= maximumSize,
      `the object must have ${minimumSize} to ${maximumSize} keys`,
    ),
    v.check(
      (map) => Object.keys(map).every((key, index, keys) => key > (keys[index - 1] ?? "")),
      "language tags and text keys must ascend",
    ),
  );
}

const TEXT = defineSortedMap(LANGUAGE_TAG, PLAIN_TEXT, 1, 32);
const PRESENTATION = v.pipe(
  v.object({
    helpline: v.exactOptional(TEXT),
    translations: defineSortedMap(
      LANGUAGE_TAG,
      defineSortedMap(/^(letter|page)\.[A-Za-z0-9._]{1,100}$/, PLAIN_TEXT, 1, 2000),
      0,
      32,
    ),
  }),
  v.check(
    ({ helpline, translations }) => helpline !== undefined || Object.keys(translations).length > 0,
    "the presentation is empty",
  ),
);
const OFFSET_TIME = v.pipe(
  v.string(),
  v.check((time) => tryParseEpochNanoseconds(time) !== undefined, "the time is not canonical"),
);
const TIMEOUT = defineInteger(1, 7 * DAY_MS);
const COUNT = defineInteger(1);
const MAXIMUM_VOTER_COUNT_BEFORE_VERSION_4 = 20_000_000;
const VOTER_COUNT = defineInteger(1, 2 ** 26);

function defineIdentities(role: string, maximumLength: number) {
  const identity = v.object({
    role: v.literal(role),
    name: NAME,
    signing_key: defineHex(32),
    encryption_key: defineHex(33),
  });
  return defineList(identity, maximumLength);
}

function defineCommittee(role: string) {
  return v.object({
    role: v.literal(role),
    size: COUNT,
    threshold: COUNT,
    ceremony_floor: COUNT,
    shuffle_floor: COUNT,
  });
}

/** Parsing drops unknown keys and gives the others this order, which is the canonical one. */
const MANIFEST = v.object({
  format_version: COUNT,
  nonce: defineHex(32),
  rehearsal: v.boolean(),
  title: TEXT,
  questions: defineIdentifiedList(
    v.object({
      id: ID,
      text: TEXT,
      explanation: v.exactOptional(TEXT),
      choices: defineIdentifiedList(v.object({ id: ID, text: TEXT }), 255),
    }),
    30,
  ),
  presentation: v.exactOptional(PRESENTATION),
  opening_time: OFFSET_TIME,
  closing_time: OFFSET_TIME,
  revoting_allowed: v.boolean(),
  revote_interval_ms: defineInteger(0, DAY_MS),
  minimum_ballot_count: VOTER_COUNT,
  timeouts: v.object({
    round_timeout_ms: TIMEOUT,
    censorship_timeout_ms: TIMEOUT,
    clock_skew_ms: TIMEOUT,
    tick_interval_ms: TIMEOUT,
    maximum_tick_gap_ms: TIMEOUT,
    ceremony_timeout_ms: TIMEOUT,
    lease_base_ms: TIMEOUT,
    lease_microseconds_per_ballot: defineInteger(0, 1_000_000),
    grace_ms: TIMEOUT,
  }),
  rules: v.exactOptional(
    v.object({
      key_deadline: OFFSET_TIME,
      suspension_window_ms: TIMEOUT,
      cascade: v.object({
        first_turn_ms: TIMEOUT,
        second_turn_ms: TIMEOUT,
        deadline_ms: TIMEOUT,
        commitment_lead_ms: defineInteger(0, 7 * DAY_MS),
      }),
      verifiable_shares: v.exactOptional(v.literal(true)),
      shuffle: v.exactOptional(
        v.variant("proof", [
          v.object({ proof: v.literal("bayer-groth"), round_limit: defineInteger(0, 6) }),
          v.object({ proof: v.literal("terelius-wikstrom") }),
        ]),
      ),
      allowance_ms: v.exactOptional(TIMEOUT),
      embargo_time: v.exactOptional(OFFSET_TIME),
    }),
  ),
  replicas: defineIdentities("replica", 31),
  mixers: defineIdentities("mixer", 400),
  registrars: defineIdentities("registrar", 8),
  replica_committee: defineCommittee("replica"),
  mixer_committee: defineCommittee("mixer"),
  roll: v.object({
    hash: defineHex(32),
    size: VOTER_COUNT,
    signatures: defineList(defineHex(64), 8),
  }),
});

export type Manifest = v.InferOutput<typeof MANIFEST>;

export function parseManifest(bytes: Uint8Array): Manifest {
  let json: unknown;
  try {
    json = JSON.parse(decodeUtf8(bytes));
  } catch {
    throw new VerificationError("manifest.encoding", "the manifest is not JSON in UTF-8");
  }
  const result = v.safeParse(MANIFEST, json, { abortEarly: true });
  if (!result.success) {
    const [issue] = result.issues;
    throw new VerificationError("manifest.content", `${v.getDotPath(issue)}: ${issue.message}`);
  }
  requireCheck(
    equalBytes(utf8ToBytes(JSON.stringify(result.output)), bytes),
    "manifest.encoding",
    "the manifest is not in its canonical encoding",
  );
  const { format_version, presentation, questions, roll, minimum_ballot_count } = result.output;
  requireCheck(
    format_version >= 4 || !(presentation || questions.some(({ explanation }) => explanation)),
    "manifest.version",
    `version ${format_version} has no key presentation or explanation`,
  );
  for (const [key, count] of Object.entries({ minimum_ballot_count, "roll size": roll.size })) {
    requireCheck(
      format_version >= 4 || count <= MAXIMUM_VOTER_COUNT_BEFORE_VERSION_4,
      "manifest.content",
      `${key} ${count} exceeds ${MAXIMUM_VOTER_COUNT_BEFORE_VERSION_4}, the limit of version ${format_version}`,
    );
  }
  return result.output;
}
