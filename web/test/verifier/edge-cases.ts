/** Boards at the edges of the state rules. A final ballot shows whether polls have opened. */
import { encodeLabel } from "../../src/protocol/encoding";
import {
  type BoardOptions,
  CEREMONY_TIMEOUT_MS,
  OPENING_TIME,
  signMessage,
  VOTER_SECRET,
} from "./board-builder";
import type { ElectionBuilder } from "./election-builder";

export interface EdgeCase extends BoardOptions {
  name: string;
  /** Matches the failure, or else "verified" followed by the misconduct. */
  expected: RegExp;
  /** Matches the text of the report. */
  expectedText?: RegExp;
  appendEntries?(board: ElectionBuilder): void;
}

export function openAndVote(board: ElectionBuilder, secret?: bigint): void {
  board.appendTick(OPENING_TIME);
  board.appendBallot(secret);
}

/** Confirms a dealer set in which replica 3 has dealt invalid shares. */
function confirmWithInvalidDeal(board: ElectionBuilder): void {
  board.appendDeals([0, 1, 2]);
  board.appendDeals([3], 1n);
  board.appendConfirmations([0, 1, 2, 3], 1);
}

export function appendZeroCommitment(
  board: ElectionBuilder,
  { proofByte = 0, recordSize = 33, replicaIndexes = [0, 1, 2] } = {},
): void {
  const blobs = [recordSize, 130].map((size) =>
    board.storeBlob(new Uint8Array(size), { replicaIndexes }),
  );
  board.appendTrusteeEntry(
    0x23,
    board.getReplica(0),
    ...blobs,
    new Uint8Array(260).fill(proofByte),
  );
}

function appendRejoinNonce(board: ElectionBuilder, signerName: string): void {
  const body = new Uint8Array(33);
  board.appendEntry(
    0x01,
    body,
    signMessage(signerName, encodeLabel("rejoin-nonce"), board.election.id, body),
  );
}

export const EDGE_CASES: EdgeCase[] = [
  {
    name: "a complaint against a confirmed key starts a new round",
    expected: /^verified replica 3: log entry 6: dkg\.share: /,
    appendEntries(board) {
      confirmWithInvalidDeal(board);
      board.appendComplaint(0, 3);
      board.appendConfirmations([0, 1, 2], 2);
      openAndVote(board);
    },
  },
  {
    name: "a removed dealer cannot confirm",
    expected: /^entry\.unauthorized: log entry 12 /,
    appendEntries(board) {
      confirmWithInvalidDeal(board);
      board.appendComplaint(0, 3);
      board.appendConfirmations([3], 2);
    },
  },
  {
    name: "a complaint is invalid once polls have opened",
    expected: /^entry\.obsolete: log entry 13 /,
    appendEntries(board) {
      confirmWithInvalidDeal(board);
      openAndVote(board);
      board.appendComplaint(0, 3);
    },
  },
  {
    name: "a complaint from a member that has not dealt clears the deadline below the floor",
    expected: /^verified replica 2: log entry 5: dkg\.share: /,
    appendEntries(board) {
      board.appendDeals([0, 1, 2], 1n);
      board.appendComplaint(3, 2);
      board.appendTick(CEREMONY_TIMEOUT_MS);
      board.appendDeals([3]);
      board.appendConfirmations([0, 1, 3], 1);
      openAndVote(board);
    },
  },
  {
    name: "both steps end at their deadlines, and a late deal starts a new round",
    expected: /^verified$/,
    appendEntries(board) {
      board.appendDeals([0, 1, 2]);
      board.appendTick(CEREMONY_TIMEOUT_MS);
      board.appendDeals([3]);
      board.appendConfirmations([0, 1, 2], 2);
      board.appendTick(2 * CEREMONY_TIMEOUT_MS);
      openAndVote(board);
    },
  },
  {
    name: "dealing does not end before its deadline",
    expected: /^entry\.premature: log entry 7 /,
    appendEntries(board) {
      board.appendDeals([0, 1, 2]);
      board.appendTick(CEREMONY_TIMEOUT_MS - 1);
      board.appendConfirmations([0], 1);
    },
  },
  {
    name: "the tick that confirms a key does not open polls",
    expected: /^entry\.polls_not_open: log entry 11 /,
    appendEntries(board) {
      board.appendDeals([0, 1, 2, 3]);
      board.appendConfirmations([0, 1, 2], 1);
      openAndVote(board);
    },
  },
  {
    name: "a deal is invalid once the key is confirmed",
    expected: /^entry\.premature: log entry 10 /,
    appendEntries(board) {
      board.appendDeals([0, 1, 2]);
      board.appendTick(CEREMONY_TIMEOUT_MS);
      board.appendConfirmations([0, 1, 2], 1);
      board.appendDeals([3]);
    },
  },
  {
    name: "the sum of a reissue's parts can vote",
    expected: /^verified$/,
    appendEntries(board) {
      confirmWithInvalidDeal(board);
      board.appendReissue(VOTER_SECRET, [10n, 20n]);
      openAndVote(board, 30n);
    },
  },
  {
    name: "a part of a reissue may be the identity",
    expected: /^verified$/,
    appendEntries: (board) => board.appendReissue(VOTER_SECRET, [0n, 20n]),
  },
  {
    name: "a reissue cannot restore an earlier key",
    expected: /^entry\.invalid_content: log entry 4 /,
    appendEntries(board) {
      board.appendReissue(VOTER_SECRET, [10n, 20n]);
      board.appendReissue(30n, [1n, VOTER_SECRET - 1n]);
    },
  },
  {
    name: "a credential has at most 15 reissues",
    expected: /^entry\.limit_reached: log entry 18 /,
    appendEntries(board) {
      for (let secret = VOTER_SECRET; secret < VOTER_SECRET + 16n; secret++) {
        board.appendReissue(secret, [secret, 1n]);
      }
    },
  },
  {
    name: "an invalid commitment without verdicts is misconduct",
    expected: /^verified replica 0: log entry 3: posc\./,
    appendEntries: appendZeroCommitment,
  },
  {
    name: "a proof inside an entry must decode",
    expected: /^entry\.malformed: log entry 3 /,
    appendEntries: (board) => appendZeroCommitment(board, { proofByte: 0xff }),
  },
  {
    name: "a blob needs its exact dimensions",
    expected: /^entry\.invalid_content: log entry 3 /,
    appendEntries: (board) => appendZeroCommitment(board, { recordSize: 66 }),
  },
  {
    name: "a blob needs acknowledgements of a quorum",
    expected: /^entry\.invalid_signature: log entry 3 /,
    appendEntries: (board) => appendZeroCommitment(board, { replicaIndexes: [0, 1] }),
  },
  {
    name: "a blob needs acknowledgements of distinct replicas",
    expected: /^entry\.malformed: log entry 3 /,
    appendEntries: (board) => appendZeroCommitment(board, { replicaIndexes: [0, 1, 1] }),
  },
  {
    name: "a tick and a rejoin nonce may repeat",
    expected: /^verified$/,
    appendEntries(board) {
      board.appendTick(0);
      appendRejoinNonce(board, "replica 0");
      appendRejoinNonce(board, "replica 0");
    },
  },
  {
    name: "a rejoin nonce needs its replica's signature",
    expected: /^entry\.invalid_signature: log entry 3 /,
    appendEntries: (board) => appendRejoinNonce(board, "replica 1"),
  },
  { name: "the roll cannot hold the identity", expected: /^roll\.key/, roll: new Uint8Array(33) },
];
