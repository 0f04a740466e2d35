/** Correctly signed boards with revocations and court orders, of version 4 unless stated. */
import { concatBytes, encodeUint } from "../../src/protocol/encoding";
import { BAYER_GROTH, CLOSING_TIME, OPENING_TIME, VOTER_SECRET } from "./board-builder";
import {
  appendCancellation,
  appendReady,
  appendVerdicts,
  closeWithBallot,
  confirmKeys,
  postShuffle,
} from "./cascade-builder";
import { type EdgeCase, openAndVote } from "./edge-cases";
import type { ElectionBuilder } from "./election-builder";

type Step = (board: ElectionBuilder) => void;

/** The false shuffle is reported only if every entry is valid. */
const VALID_LOG_WITH_SEAL = /^verdict\.disagreement/;

function defineCase(name: string, expected: RegExp, ...steps: Step[]): EdgeCase {
  const appendEntries: Step = (board) => steps.forEach((step) => step(board));
  return { name, expected, shuffle: BAYER_GROTH, appendEntries };
}

function revokeIndex(options?: Parameters<ElectionBuilder["appendRevocation"]>[0]): Step {
  return (board) => board.appendRevocation(options);
}

function reissueKey(board: ElectionBuilder): void {
  board.appendReissue(VOTER_SECRET, [10n, 20n]);
}

function advanceClock(time: number): Step {
  return (board) => board.appendTick(time);
}

function delayOpening(delayMs: number, extensionMs: number): Step {
  const times = [OPENING_TIME + delayMs, CLOSING_TIME + extensionMs].map((time) =>
    encodeUint(time, 8),
  );
  return (board) => board.appendOrder(0x12, "reschedule", concatBytes(encodeUint(0, 4), ...times));
}

function setEmbargo(time: number): Step {
  return (board) => board.appendOrder(0x14, "embargo-extension", encodeUint(time, 8));
}

function sealCascade(board: ElectionBuilder): void {
  postShuffle(board);
  appendVerdicts(board);
}

const REVOCATION_CASES: EdgeCase[] = [
  {
    ...defineCase(
      "the report counts a revocation by its reason",
      /^verified$/,
      revokeIndex({ reason: 1 }),
    ),
    expectedText: /^Revocations: 0 for paper, 1 ineligible; 0 eligible voters remain\nReissues/m,
  },
  defineCase(
    "a revoked index cannot vote",
    /^entry\.revoked_index: .*type ballot/,
    confirmKeys,
    revokeIndex(),
    openAndVote,
  ),
  defineCase(
    "a revoked index gets no reissue",
    /^entry\.revoked_index: .*type reissue/,
    revokeIndex(),
    reissueKey,
  ),
  defineCase(
    "an index is revoked once",
    /^entry\.revoked_index: log entry 4 /,
    revokeIndex(),
    revokeIndex({ reason: 1 }),
  ),
  defineCase(
    "no revocation annuls a ballot",
    /^entry\.already_voted: .*type revocation, author the registrars/,
    confirmKeys,
    openAndVote,
    revokeIndex(),
  ),
  defineCase(
    "no revocation annuls the ballot of a replaced key",
    /^entry\.already_voted/,
    confirmKeys,
    openAndVote,
    reissueKey,
    revokeIndex({ secret: 30n }),
  ),
  defineCase(
    "a revocation cannot name a replaced key",
    /^entry\.revoked_credential/,
    reissueKey,
    revokeIndex(),
  ),
  defineCase(
    "a revocation cannot name a foreign key",
    /^entry\.unknown_credential/,
    revokeIndex({ secret: 30n }),
  ),
  defineCase(
    "a revocation needs an index of the roll",
    /^entry\.not_on_roll/,
    revokeIndex({ rollIndex: 1 }),
  ),
  defineCase(
    "a revocation cannot follow the close",
    /^entry\.polls_closed/,
    advanceClock(CLOSING_TIME),
    revokeIndex(),
  ),
  defineCase("a revocation needs a known reason", /^entry\.malformed/, revokeIndex({ reason: 2 })),
  ...[[0], [0, 0], [1, 0], [0, 1, 1]].map((signerIndexes) =>
    defineCase(
      `the registrars [${signerIndexes}] cannot revoke`,
      /^entry\.invalid_signature: .*revocation\.signature/,
      revokeIndex({ signerIndexes }),
    ),
  ),
  defineCase(
    "a revocation has at most 8 signatures",
    /^entry\.malformed/,
    revokeIndex({ signerIndexes: Array(9).fill(0) }),
  ),
];

const SCHEDULE_CASES: EdgeCase[] = [
  defineCase(
    "polls do not open before a delayed opening",
    /^entry\.polls_not_open/,
    confirmKeys,
    delayOpening(1, 1),
    openAndVote,
  ),
  defineCase(
    "polls open at a delayed opening",
    /^verified$/,
    confirmKeys,
    delayOpening(1, 1),
    advanceClock(OPENING_TIME + 1),
    (board) => board.appendBallot(),
    appendCancellation,
  ),
  defineCase(
    "an overdue opening can be delayed",
    /^verified$/,
    advanceClock(OPENING_TIME),
    delayOpening(1, 1),
    advanceClock(CLOSING_TIME + 1),
  ),
  defineCase("a delay cannot shorten the polls", /^entry\.invalid_content/, delayOpening(2, 1)),
  defineCase(
    "an opening cannot be brought forward",
    /^entry\.invalid_content/,
    delayOpening(-1, 1),
  ),
  defineCase(
    "open polls cannot be delayed",
    /^entry\.obsolete/,
    confirmKeys,
    advanceClock(OPENING_TIME),
    delayOpening(1, 1),
  ),
  {
    ...defineCase(
      "an embargo can be imposed and extended",
      /^verified$/,
      setEmbargo(1000),
      setEmbargo(2000),
    ),
    expectedText: /^Embargo imposed .* entry 3: .*\nEmbargo extended .* entry 4: /m,
  },
  defineCase(
    "an imposed embargo must end after the board time",
    /^entry\.obsolete/,
    advanceClock(5),
    setEmbargo(5),
  ),
  defineCase(
    "no embargo can be imposed after the seal",
    /^entry\.obsolete: .*type embargo_extension/,
    sealCascade,
    setEmbargo(90_000),
  ),
  defineCase(
    "an imposed embargo can be extended after the seal",
    VALID_LOG_WITH_SEAL,
    setEmbargo(80_000),
    sealCascade,
    setEmbargo(90_000),
  ),
];

const CANCELLATION_CASES: EdgeCase[] = [
  {
    ...defineCase(
      "a cancellation of open polls is an outcome without a tally",
      /^verified$/,
      confirmKeys,
      openAndVote,
      (board) => appendCancellation(board, 'Ruling "7"'),
    ),
    expectedText:
      /no ballot was decrypted[^]*^Polls closed: 1970-01-01T00:00:10Z\nCANCELLED at 1970-01-01T00:00:10Z by log entry 13: "Ruling \\"7\\""$[^]*^VERIFIED: cancelled, 0 ballots/m,
  },
  {
    ...defineCase(
      "a cancellation ends a suspension",
      /^verified$/,
      confirmKeys,
      openAndVote,
      advanceClock(90_000),
      appendCancellation,
    ),
    expectedText: /ended by cancellation/,
  },
  defineCase(
    "no ballot follows a cancellation",
    /^entry\.polls_closed/,
    confirmKeys,
    appendCancellation,
    openAndVote,
  ),
  defineCase(
    "no step follows a cancellation",
    /^entry\.obsolete: .*type ready/,
    closeWithBallot,
    appendCancellation,
    appendReady,
  ),
  defineCase(
    "an election is cancelled once",
    /^entry\.obsolete: log entry 4 /,
    appendCancellation,
    appendCancellation,
  ),
  defineCase(
    "no cancellation follows another outcome",
    /^entry\.obsolete: .*type cancellation, author the replicas/,
    advanceClock(CLOSING_TIME),
    appendCancellation,
  ),
  defineCase(
    "no cancellation follows the seal",
    /^entry\.obsolete: .*type cancellation/,
    sealCascade,
    appendCancellation,
  ),
  defineCase(
    "a sealed election can be cancelled under its embargo",
    VALID_LOG_WITH_SEAL,
    setEmbargo(CLOSING_TIME + 1),
    sealCascade,
    appendCancellation,
    advanceClock(CLOSING_TIME + 1),
  ),
  defineCase(
    "no cancellation follows the embargo of a sealed election",
    /^entry\.obsolete: .*type cancellation/,
    setEmbargo(CLOSING_TIME + 1),
    sealCascade,
    advanceClock(CLOSING_TIME + 1),
    appendCancellation,
  ),
  defineCase(
    "a shuffle that a cancellation leaves undecided is verified",
    /^verified mixer 0: log entry 15: product\.opening/,
    postShuffle,
    appendCancellation,
  ),
  defineCase(
    "a cancellation needs a quorum",
    /^entry\.invalid_signature: .*reschedule\.signature/,
    (board) => appendCancellation(board, "Ruling 7", [0, 1]),
  ),
  defineCase("a reason can have 1,000 bytes", /^verified$/, (board) =>
    appendCancellation(board, "ä".repeat(500)),
  ),
  ...Object.entries({
    "no bytes": "",
    "1,001 bytes": `${"ä".repeat(500)}a`,
    "a line feed": "a\n",
    "U+0085": "a\u0085",
  }).map(([description, reason]) =>
    defineCase(`a reason cannot have ${description}`, /^entry\.malformed/, (board) =>
      appendCancellation(board, reason),
    ),
  ),
  defineCase("a reason must be UTF-8", /^entry\.malformed/, (board) =>
    board.appendOrder(0x16, "cancellation", Uint8Array.of(0, 1, 0xff)),
  ),
];

const VERSION_1_CASES = [
  defineCase("version 1 has no revocation", /^entry\.malformed/, revokeIndex()),
  defineCase("version 1 has no cancellation", /^entry\.malformed/, appendCancellation),
  defineCase("version 1 cannot delay the opening", /^entry\.invalid_content/, delayOpening(1, 1)),
  defineCase("version 1 cannot impose an embargo", /^entry\.invalid_content/, setEmbargo(1000)),
].map((edgeCase) => ({ ...edgeCase, shuffle: undefined }));

export const COURT_ORDER_CASES = [
  ...REVOCATION_CASES,
  ...SCHEDULE_CASES,
  ...CANCELLATION_CASES,
  ...VERSION_1_CASES,
];
