/** The cryptography and requests that the voter's states need. */
import type { Board, CastOutcome } from "../../client/board";
import { waitFor } from "../../client/http";
import { checkReceipt, getBallotStatus, type ReceiptCheck } from "../../client/receipt-check";
import { type Ballot, type BallotDraft, encryptAnswers, signBallot } from "../../protocol/ballot";
import { deriveCredential, VOTER_CODE } from "../../protocol/credential";
import { equalBytes, hex } from "../../protocol/encoding";
import { parseReceipt, type Receipt } from "../../protocol/receipt";
import { parseCode } from "../../protocol/typed-code";
import { extractLinkedCode } from "../location";
import { parseVoterNumber, Problem, requireValidCode } from "../problem";
import type { CodeForm, VoterRecord, VotingKeys } from "./state";

const RETRY_DELAY_MS = 1000;

export interface VoterTasks {
  identifyVoter(form: CodeForm): Promise<VoterRecord>;
  encryptAnswers(keys: VotingKeys, answers: number[]): BallotDraft;
  signBallot(keys: VotingKeys, draft: BallotDraft): Ballot;
  castBallot(ballot: Ballot, signal: AbortSignal): Promise<CastOutcome>;
  checkReceipt(receipt: Receipt): Promise<ReceiptCheck>;
  parseReceipt(text: string): Receipt;
  waitBeforeRetry(): Promise<void>;
}

export function createVoterTasks(board: Board): VoterTasks {
  const { election } = board;
  return {
    identifyVoter: (form) => identifyVoter(board, form),
    encryptAnswers: ({ electionKey }, answers) =>
      measureDuration("encrypt", () => encryptAnswers({ election, electionKey }, answers)),
    signBallot: ({ electionKey, credential, replacedHash }, draft) =>
      measureDuration("sign", () =>
        signBallot({ election, electionKey }, draft, credential, replacedHash),
      ),
    castBallot: (ballot, signal) => board.castBallot(ballot, signal),
    checkReceipt: (receipt) => checkReceipt(board, receipt),
    parseReceipt: (text) => parseReceipt(election, text),
    waitBeforeRetry: () => waitFor(RETRY_DELAY_MS * (1 + Math.random())),
  };
}

async function identifyVoter(board: Board, form: CodeForm): Promise<VoterRecord> {
  const { manifest } = board.election;
  const rollIndex = parseVoterNumber(form.voterNumber);
  const codes = manifest.registrars.map((_, index) =>
    extractLinkedCode(form.codes[index] ?? "", "code"),
  );
  codes.forEach((code, index) => requireValidCode(VOTER_CODE, code, `code-${index}`));
  const payloads = codes.map((code) => parseCode(VOTER_CODE, code));
  const repeatedIndex = payloads.findIndex((payload, index) => payloads.indexOf(payload) < index);
  if (repeatedIndex >= 0) throw new Problem("code.repeated", `code-${repeatedIndex}`);
  if (rollIndex >= manifest.roll.size) throw new Problem("notOnRoll");

  const credential = deriveCredential(hex.decode(manifest.nonce), rollIndex, codes);
  const { publicKey, stage, electionKey, currentBallot, ballotTimeMs, revocation } =
    await board.fetchCredential(rollIndex);
  if (!equalBytes(publicKey, credential.publicKey)) throw new Problem("notOnRoll");
  if (revocation) {
    const receipt = await board.fetchRevocationReceipt(revocation);
    return { rollIndex, stage, revoked: { revocation, receipt } };
  }
  const canCast = stage === "open" && (!currentBallot || manifest.revoting_allowed);
  const keys =
    canCast && electionKey
      ? { credential, electionKey, replacedHash: currentBallot?.hash }
      : undefined;
  if (!currentBallot) return { rollIndex, stage, keys };

  const receipt = await board.fetchReceipt(currentBallot);
  const check = { status: getBallotStatus(stage), stage, timeMs: ballotTimeMs };
  return { rollIndex, stage, keys, current: { receipt, check } };
}

/** Records the duration in the browser's performance timeline. */
function measureDuration<T>(name: string, action: () => T): T {
  const start = performance.now();
  const result = action();
  performance.measure(name, { start });
  return result;
}
