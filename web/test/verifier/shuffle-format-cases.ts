/** Correctly signed boards of version 4, for the rules that depend on the shuffle proof. */
import { BAYER_GROTH } from "./board-builder";
import {
  appendCancellation,
  appendReady,
  appendShuffle,
  appendVerdicts,
  closeWithBallot,
  getMixer,
  postShuffle,
} from "./cascade-builder";
import { appendZeroCommitment, type EdgeCase } from "./edge-cases";

const CASES: EdgeCase[] = [
  {
    name: "Bayer-Groth admits no commitment",
    expected: /^entry\.invalid_content: log entry 3 .*does not belong/,
    appendEntries: appendZeroCommitment,
  },
  {
    name: "Terelius-Wikström in version 4 admits a commitment",
    shuffle: { proof: "terelius-wikstrom" },
    expected: /^verified replica 0: log entry 3: posc\./,
    appendEntries: appendZeroCommitment,
  },
  {
    name: "Bayer-Groth admits no keep list",
    expected: /^entry\.invalid_content: log entry 14 .*does not belong/,
    appendEntries(board) {
      closeWithBallot(board);
      appendReady(board, 1);
    },
  },
  {
    name: "Terelius-Wikström admits no Ready without a keep list",
    shuffle: { proof: "terelius-wikstrom" },
    expected: /^entry\.invalid_content: log entry 14 .*does not belong/,
    appendEntries(board) {
      closeWithBallot(board);
      appendReady(board);
    },
  },
  {
    name: "Bayer-Groth admits no Shuffle of format version 1",
    expected: /^entry\.invalid_content: log entry 15 .*does not belong/,
    appendEntries: (board) =>
      postShuffle(board, { version: 1, proofRecordCount: 1, trailerByteCount: 163 }),
  },
  {
    name: "a Shuffle has no format version 3",
    expected: /^entry\.malformed: log entry 15 /,
    appendEntries: (board) => postShuffle(board, { version: 3 }),
  },
  {
    name: "an Overdue has no format version 2",
    expected: /^entry\.malformed: log entry 3 /,
    appendEntries: (board) =>
      board.appendTrusteeEntry([0x2c, 2], getMixer(board), new Uint8Array(4)),
  },
  {
    name: "a Shuffle needs its whole salt",
    expected: /^entry\.malformed: log entry 15 /,
    appendEntries: (board) => postShuffle(board, { trailerByteCount: 31 }),
  },
  {
    name: "a Shuffle needs a Ready, although it needs no commitment",
    expected: /^entry\.premature: log entry 14 .*holds no lease/,
    appendEntries(board) {
      closeWithBallot(board);
      appendShuffle(board);
    },
  },
  ...[19, 21].map((proofRecordCount): EdgeCase => ({
    name: `a proof for one ballot cannot have ${proofRecordCount} records`,
    expected: /^entry\.invalid_content: log entry 15 .*expected 32 × 20$/,
    appendEntries: (board) => postShuffle(board, { proofRecordCount }),
  })),
  {
    name: "an accepted false Bayer-Groth proof fails the election",
    expected: /^verdict\.disagreement: .* mixer 0 at log entry 15, which fails product\.opening/,
    appendEntries(board) {
      postShuffle(board);
      appendVerdicts(board);
    },
  },
  {
    name: "a rejected proof that does not decode is misconduct of its author",
    expected: /^verified mixer 0: log entry 15: proof\.encoding: [^:]*: [^:]*$/,
    appendEntries(board) {
      postShuffle(board, { proofByte: 0xff });
      appendVerdicts(board, "proof.encoding");
      appendCancellation(board);
    },
  },
];

export const SHUFFLE_FORMAT_CASES = CASES.map((edgeCase) => ({
  shuffle: BAYER_GROTH,
  ...edgeCase,
}));
